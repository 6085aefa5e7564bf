# L1, L4: past the limit, readers could not open saved writes

- **Found by** model testers, with the quarter network at twice the brief's rate, and with a burst to a reader on a slow line.
- **How it showed.** The largest spaces fell minutes behind, and 446 reads of saved writes failed a minute after the load. A note had not passed a burst of 300 files in 60 s.
- **Cause.** A feed went in order however late it was, so a reader did not know of newer writes and could not ask for them. Second copies and idle uplinks made the backlog last longer.
- **Fix.** A version that has waited 5 s goes as a listing, and its blobs follow newest first. Copies go once, and a backlog moves to the uplinks that have room. [The design](../past-the-limit.md) has the figures.
- **Tests.** The four in `sim/trailing_test.go`, and those of package `feed`.
- **Cost.** What is passed over waits longer, unless someone opens it. There is one new message, which older relays skip. A sender remembers each copy of over 8 KiB for a minute or two.

It is only partly fixed: at twice the rate, the whole backlog is unlikely to leave in 60 s.
