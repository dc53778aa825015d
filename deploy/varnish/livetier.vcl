# Varnish as a provider, for free and protected streams. See docs/cdn.md.
# Replace the edge's address and CACHE_TOKEN.
vcl 4.1;

backend edge {
    .host = "10.0.2.1:8431";
}

sub vcl_recv {
    if (req.restarts > 0) {
        return (hash);
    }
    unset req.http.Livetier-Cache-Token;
    unset req.http.Livetier-File;
    unset req.http.Livetier-Token;
    # All viewers share a track's playlists and media. The edge checks every other request itself.
    if ((req.method != "GET" && req.method != "HEAD") ||
        req.url !~ "^(/t/[\w.-]+)?/live/[\w-][\w.-]*/[0-9a-f]{16}/[\w-][\w.-]*/[\w-][\w.-]*(\?|$)") {
        return (pass);
    }
    # So does it for a plain reload, which is never stored.
    if (req.url ~ "^[^?]*\.m3u8(\?|$)" && req.url !~ "[?&]_HLS_msn=") {
        return (pass);
    }
    if (req.url ~ "^/t/") {
        set req.http.Livetier-Token = regsub(req.url, "^/t/([^/]+)/.*", "\1");
    } else if (req.url ~ "[?&]token=") {
        set req.http.Livetier-Token = regsub(req.url, "^.*?[?&]token=([^&]*).*", "\1");
    }
    # The key has no token, and only the parameters that change the response.
    set req.http.Livetier-File = regsub(req.url, "^(/t/[^/]+)?", "");
    set req.http.Livetier-File =
        regsuball(req.http.Livetier-File, "(?<=[?&])(?!_HLS_(msn|part|skip)=|hold=true)[^&]*(&|$)", "");
    set req.http.Livetier-File = regsub(req.http.Livetier-File, "[?&]$", "");
    # First look the token up. vcl_deliver continues with the file.
    set req.url = regsub(req.http.Livetier-File, "^/live/([^/]+)/.*", "/access/\1?token=") +
        req.http.Livetier-Token;
    return (hash);
}

sub vcl_backend_fetch {
    unset bereq.http.Livetier-File;
    unset bereq.http.Livetier-Token;
}

sub vcl_deliver {
    if (req.http.Livetier-File && req.restarts == 0 && resp.status < 300) {
        set req.url = req.http.Livetier-File;
        set req.http.Livetier-Cache-Token = "CACHE_TOKEN";
        return (restart);
    }
    # The edge has built this redirect from a URL without the token.
    if (req.http.Livetier-Token && req.restarts > 0 && resp.http.Location) {
        set resp.http.Location =
            regsub(resp.http.Location, "^([^?]+)\??(.*)$", "\1?\2&token=") + req.http.Livetier-Token;
    }
    # A cache beyond this one would not check the token.
    if (req.http.Livetier-Token && resp.http.Cache-Control ~ "^max-age") {
        set resp.http.Cache-Control = "private, " + resp.http.Cache-Control;
    }
}
