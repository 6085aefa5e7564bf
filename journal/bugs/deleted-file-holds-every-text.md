# One deleted file held every text, in a folder that said "in sync"

**Found by** a tester, a model, on the real programs.

**How it showed.** A colleague deleted a file of an unknown type. Every text that gained words was then held. The folder said "in sync", also while it lacked a document's file.

**Cause.** Any text may be copied from a file that cannot be read, and the question took no account of who could open that file anyway. Only errors made a folder `incomplete`.

**Fix.** A file that was deleted unchanged holds nothing back while every reader of the save can open it. One that was replaced may have been redacted, so for a day it holds a save that gains any word. A held, unsent, missing or outdated file makes the folder `incomplete`.

**Tests.** `TestADeletedFileThatEveryReaderCanOpenStopsNoWork`. Every test that waits for a hold checks the state.
