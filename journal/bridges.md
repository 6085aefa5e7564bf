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

## The bridge's handshake, and when one is used

A **bridge** is a community peer that also takes WebSockets, at `wss://HOST/harborline`. Its entry in the directory says so, and an invitation names up to two. One at a loopback IP address is called without TLS, so give it no certificate.
The caller's first message names a community peer: 32 bytes of key, then its address padded with zeros to 300 bytes. The bridge answers with one byte, which is 0 if it has joined them up. The usual mutual TLS then runs inside.
A bridge dials only the address in its own directory, and passes nothing on until that peer has proved its key.

A device tries a bridge when a dial of a community peer has failed or taken 750 ms. Once it has needed one it tries both ways at once, so it goes direct again wherever it can. `status` says when it is using a bridge.

A device that knows no live bridge tries those that are gone, but none that its home peer has shown to be expelled.
