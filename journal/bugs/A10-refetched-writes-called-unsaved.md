# A device calls the writes that it fetched back "unsaved"

**Found by** a model tester.

**How it shows.** A device loses its store and fetches 20,000 of its own writes back. For some seconds after it is in sync, `status` counts many as unsaved. Nothing is lost.

**Cause.** The receipts went with the store. The device first asks for new ones after 3 s, and then for 4,096 a second.

**Fix.** `status` counts them apart, as `checking`, until the receipts come. That is kept in memory, so a restart within those seconds calls them unsaved again.

**Test.** `TestWritesThatAreFetchedBackAreNotCalledUnsaved`.

**Options that lost.** A peer passes an item on before it is on its disk, so taking its arrival for a receipt could call a write saved that is not.
Asking again as soon as a round is answered would only shorten the wrong count, and would have every device with a long backlog press a busy host harder.
