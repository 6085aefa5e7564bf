# A laptop that strangers cannot recognise

A device listened on every interface, at one remembered port, and TLS showed its key to whoever connected. The key named it
on any network, and the port nearly did. Yet colleagues must reach it when no community peer is up.

Only the chosen design was built. The others lost by reasoning, and have no figures.

| Option | Why not, or why |
|---|---|
| Do not listen | A splice needs a community peer |
| Answer whoever knows the device's key | Cards are handed out, and home peers give them to anyone. It is kept for an address that the user fixed |
| Answer only devices that a graph knows | A new member or a newly linked device is not known yet |
| A secret in the TLS server name | An observer copies it into a hello of their own |
| A MAC in front of the hello | It works, but is a protocol of our own |
| **The secret as server name inside an Encrypted Client Hello, keyed by that secret** | The library binds it to the hello's key share, and randomises it |

The secret and the port come from the device's key and its IP address. That needs no state, survives a restart, and makes what a
removed colleague knows useless elsewhere. Mixing in all of the machine's addresses would have hidden a reused private address too,
but temporary IPv6 addresses change daily, and colleagues with no host would lose each other.

A replayed hello gets an answer that the sender cannot open, and only at the address where it was recorded.
