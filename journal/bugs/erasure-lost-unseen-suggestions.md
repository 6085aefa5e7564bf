# An erasure lost the suggestions that its device had not received

**Found by** a tester (a model), as D1.

**How it showed.** Bob suggested a word offline, while Ann redacted a name in another paragraph. Afterwards nobody could read or accept the suggestion, and his comments had lost their passages. It was the same if Ann was the one offline, and with `erase --version`.

**Cause.** A thread holds a place in a version, and none of its words. The eraser pins threads to a version that stays, but only those that it has.

**Fix.** A thread's own device keeps in memory the texts that its threads rest on, and pins a thread again once its version has gone. That happens before an unsent thread leaves, and otherwise about 15 seconds after the device has heard of the erasure. A suggestion whose passage had the name is reworded by the same texts. One that would bring back cut words stays unfit. A commenter's pin now counts, but only on their own thread, and only if all its earlier versions are gone.

Storing the passage in the comment would have been simpler, but a quotation would then outlast its erasure.

**Test.** `TestThreadsThatAnEraserHadNotSeenKeepTheirPassages`.

**Cost.** Up to about 1 MiB of memory for each of the last 64 documents that a device has commented on, and one more reading of its own remarks for each comment. A thread that was sent is mended only when its author's device is online, within 30 days, and in a text of up to 256 KiB. A device that stops in those 15 seconds does not mend it.
