# A write's route counted the time that its reader was away

**Found by** a model that studied the tails of `quarter-network.json` (L2).

**How it showed.** The table of where the time went gave the slowest steady writes seconds of "sent late", and a total far above their delivered time.

**The cause.** A reader that leaves stops counting towards a write's delivered time. The route still ended at that reader's delivery, after it had come back.

**The fix.** `deliveries` decides once whether the delivery came while the reader waited. Both the time and the route go by that.

**The test.** `TestARouteEndsOnlyWhileItsReaderWaits` fails without it. It also shows that a late write keeps its time and its route, and that a reader who waited in vain still makes it count as never.
