# Real packet loss in scenarios

## Problem

Every link of a scenario passed a proxy that terminates TCP. Such a proxy can hold or delay bytes, but no sender behind it ever meets a
retransmission timeout, slow start or its congestion control. So all scenarios passed, while 1 to 2% of loss between tiers broke promise 3.

## Options

| Option | Verdict |
|---|---|
| The proxies add random delays that resemble timeouts | It would test a model of TCP, and no socket option or further connection could change the result. Not built. |
| A network namespace for each region | Links inside a region then have no device on which to lose packets, a fault cannot name one link, and every client of the harness needs a namespace. Not built. |
| Lossy links behind the existing taps | It keeps P5b, D1 and D2, but one end of each lossy connection is the harness's socket. Lost requests and acknowledgements would not test the product. Not built. |
| A tap that decrypts captured packets | It needs the nodes to log their TLS keys, a mechanism in the product for a test's sake. Not built. |
| **One namespace, with a pair of tap devices for each directed link** | Chosen. Both sockets belong to nodes, and faults name links as before. |

The price is that nothing decrypts these links. P5a falls back to bytes, which `ss` reports without retransmissions, and P5b, D1 and D2 are not
checked. The scenarios with proxies still check those.

## Measurements and failures

- A download of 50 MB across one link with a round trip of 80 ms took 2.1 s, with no retransmission among 43,563 segments. With 10 ms of jitter
  it took 2.2 s, again with none. So the link loses nothing by itself at that rate.
- `wirefilter` splits its argument at the first colon, so it cannot be given two `tap://` URLs. It reads a URL from a file, which saves a switch for each link.
- The first version ran in a user namespace, so that it needed no root. The kernel refuses nftables rules that change a packet there.
- The first run, with 2% loss and 30 viewers for 20 s, broke P3b five times, and 80% of the viewers never stalled. The nodes already set BBR and a
  retransmission timeout of 20 ms. The busiest shield received 1.008 bytes from the origins for each byte of media.
- Three regions with two shields and two edges each need about 100 links, each with a process. At real size they keep 4 cores 85% busy.

## The checker

A `loss` fault excuses nothing, because TCP repairs it and the path remains. So a burst of 200 ms of total loss is a `loss` of 100%, and not a `drop`.
