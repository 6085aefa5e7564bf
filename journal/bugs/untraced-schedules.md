# Some fault schedules fail

**Open.** They are in `knownFailures`, so CI expects each to fail. This is what their frames show. One has been traced, below.

**Found by** the simulation, after hosts became a line of rosters.

| Schedule | What it shows |
|---|---|
| 563 with previews | A write that a host saved a minute before its author's removal is set aside as late |
| 1799 with erasures | A second after a heal, a device calls a scope current without a version that most hosts have. The owner had erased that document just before the partition, but the device does not count it as erased |
| 2935 with removals and a wrong clock | A host that is cut off saves a write 132 ms before its author's removal. It ends up set aside as late, where it should at least be disputed |

## Schedule 563

The only host that had saved the write was leaving. The author lost her disk and her receipt, and was removed. The other hosts got the write after that, with no receipt, and the saver erased the scope 4 ms after its hand-over. The text is kept, set aside.

`nameWhatIsHandedOver` never looked at the write, probably because leaving by a roster does not call it. Not yet tried: show the receipts whenever a hand-over starts, and erase only afterwards.

Replay one with `go test ./sim -run TestFaultSchedules -first SEED -seeds 1 -frames -v`, with `HARBORLINE_SHOW_KNOWN_FAILURE=1` set.
