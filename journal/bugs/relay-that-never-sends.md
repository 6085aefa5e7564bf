# A reader waited for ever for a relay that dropped a write

**Found** by a developer (a model) in the simulation, while [tracing a heal](../heal-at-a-tenth.md#a-relay-that-never-sends).

**How it showed.** A relay answered every test, and passed on all writes but one. In a space with one host, its readers asked for that write every second, and never got it.

**The cause.** The host left each request to the reader's relay, and there was no other host to ask.

**The fix.** A host whose uplink has room now answers a reader itself once that has been asking for 3 s. That was built to shorten a backlog, and closed this too, but only for near readers.
The host took a pause of 2 s for the end of the requests, and a reader repeats them after a second and two round trips. So with a round trip of over half a second it never counted as waiting. The host now allows for the round trips.

**The test** is `TestAReaderGetsAWriteThatItsRelayNeverSends`. Its near case fails without the first change, and its far case without the second.

**The cost.** The host sends those readers a copy each. They wait for as long as its uplink is full.
