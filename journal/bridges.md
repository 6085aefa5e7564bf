# Bridges: mutual TLS inside a WebSocket

## The problem

Every connection was TCP to a port of the operator's choice. A laptop in a hotel that passes only port 443 could reach no host, and a browser cannot open such a connection at all.
Most volunteers have no domain and no certificate, so it cannot be asked of every host.

## The options

Only the chosen one was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Every host listens on 443 | An HTTP proxy that inspects TLS refuses our handshake, a browser cannot make it, and many hosts have a web server there |
| WebTransport with certificate hashes | It needs UDP, which such networks drop, and a new certificate every two weeks |
| A bridge copies the caller's bytes to any listed address | A member can list any address, such as the bridge's own loopback. The bridge would be an open proxy to it |
| The caller runs TLS with the bridge, and asks for a splice inside | The device would encrypt twice, and AES-GCM in WebAssembly manages 25 to 58 MB/s |
| **The caller names a key. The bridge dials that peer, has it prove the key, and carries the bytes in frames** | Chosen. The bridge and the host pay a second handshake and a second cipher, and the device pays nothing |

The WebSocket library is `github.com/coder/websocket`, which has no dependencies. The target is the first message and not part of the URL, because reverse proxies log URLs.

## Falling back

The direct dial gets 750 ms, and then races a bridge. The race covers the handshake, since a captive portal accepts any TCP connection. Only the first handshake to see the right key goes on, so the host never has two links from one device.
Once a bridge has been needed, both start together. The direct dial has fewer round trips, so it wins again in an open network, and no timer has to end the fallback.

A dead host looks like a closed port. So that it does not send all its devices to the bridges at every retry, a device whose last connection was direct asks about it once a minute.

Aliases and sources never use a bridge. It would see one address call both a newsroom's hosts and a source's.

## Measured

`go test ./e2e -run TestALaptopBehindAFirewall -v`: two network namespaces on one machine, with nftables dropping all but port 443, and no added delay.

| From the command to its end, in 20 runs | Least | Most |
|---|---|---|
| Accepting an invitation | 1.05 s | 1.59 s |
| The first save after a start | 0.79 s | 0.84 s |
| A save just as the ports close under open connections | 1.25 s | 1.36 s |
