# Devices on slow links catch up late

**Partly fixed.** Schedules 866 and 2310 with previews pass, the first with little to spare. Nothing is lost in any of these: the device only finishes late.

**Found by** the simulation, once its fault schedules had been drawn anew.

| Shown by | Cause | Fix |
|---|---|---|
| Schedule 866, with previews from slow hosts | The device fetched parents and parts from a standby. With no hint for them, it did not tell its primary, which sent them again | It sends `Skip` for each large one. `TestThePrimaryHearsOfEachLargeItemThatWasFetchedFromAnotherHost` |
| Schedule 2310, with previews | A part is larger than a slow source's window, so the link was idle for a round trip after each | A lone source may owe two items. `wants/testdata/lone.txt` |
| `TestANewDocumentWithPartsGoesAheadOfAHeal` | The readers had the document but no key. Its envelopes were behind the backlog between the hosts, and a reader asks again only after a second | A host passes the first request on to the host that is catching it up: 0.63 s, from 1.33 s |
| `TestWritersAreHeldBackAndToldWhileMostReadersCannotKeepUp` | A swamped reader got only blobs for a while, took its round for dead, and went back to live writes whose parents it lacked | Blobs count as progress |

**The margin is thin.** 2310 passed with its fix, and failed again, on its last part, once other changes had shifted the traffic. These are the seconds to converge with the packet losses after the heal drawn six other ways. The limit is 59.

| Code | 2310 | 866 from slow hosts | 866 |
|---|---|---|---|
| Before | 49 to 60 | 54 to 71 | 64 to 97 |
| The first two fixes | 45 to 56 | 40 to 74 | 62 to 95 |
| Also two items from each of several sources (not kept) | 47 to 52 | 39 to 74 | 62 to 95 |
| Also no ping after each page of a listing (not kept) | 52 to 62 | 47 to 73 | 60 to 81 |

Beginning rounds once 64 parked writes are overdue did not help the swamped reader. By then the harm was done.

**What is open.** In 866 the owner has to fetch 6.3 MB at 1 Mbit/s, which takes 50 s. The hosts need 3 s to settle who they are.
Paths now [ride out lost packets](../stalls-and-marks.md), so the link is nearly full. Two builds on the way still failed, and in the one that was traced 0.7 MB came twice.

With other losses, up to 3.5 MB came twice. The likely cause, which was not traced, is that a parked item is dropped after 10 s while what it needs is still queued.

## Schedule 2334

With previews from slow hosts, a device's last item left its host 0.8 s before the limit, and had not arrived by then. A quarter of what the hosts sent was wasted.
It was first listed as a known failure, which was wrong: the system had to change. [Second copies](../second-copies.md) has the fix and the margins, and `sim/twice_test.go` the tests.
