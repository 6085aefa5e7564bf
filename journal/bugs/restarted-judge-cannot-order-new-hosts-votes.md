# A saved write is set aside if its removal crossed new hosts and the saver restarts

**Found by** the simulation, in schedule 2057 with hosts that retire. It is open, and listed in `sim/known_test.go`.

**How it shows.** A cut-off host saved a write 47 s before its author's removal. Three appointments of hosts crossed that removal. The write ends in review.

**How far it is traced.** The saver is believed, and all five votes arrive, but `clocks.Present.Judge` stays at `Open`.
The saver and one other host are shown to have voted later. That is two of five, and one of the three new hosts is needed too.
The date has no reading of their clocks, so `Present.order` can place their votes only with a claim as a second clock.
The saver restarted a second after the old host's vote came, and a restart forgets the claims. The author, removed again by then, did not show its receipt afterwards.
A colleague's device showed a receipt later, and that did not decide it either. Why was not traced.

**Not tried.** The date's reading of another host's clock could be the second clock. Both that host and the saver had restarted here, so it needs an argument about two resets, or it lets a late edit count.
`dateSurvives` in `sim/knowable_test.go` takes the author's copy of a receipt to be always at hand, which may ask too much.
