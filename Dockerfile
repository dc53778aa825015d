# An image with the livetier program. See docs/containers.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked && install --strip target/release/livetier /livetier

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists \
    && useradd --uid 8400 --user-group --home-dir /var/lib/livetier livetier \
    && install -d -o livetier -g livetier -m 700 /var/lib/livetier
COPY --from=build /livetier /usr/bin/livetier
USER livetier
WORKDIR /var/lib/livetier
VOLUME /var/lib/livetier
ENTRYPOINT ["/usr/bin/livetier"]
CMD ["up"]
