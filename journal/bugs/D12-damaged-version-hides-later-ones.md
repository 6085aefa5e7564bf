# A version that was damaged everywhere hid the later ones

**Found by** the journal, and the model tester "known".

**How it showed.** A newcomer was given version 1 of 3 as current. With the whole entry gone from the logs, `verify` said "0 damaged".

**Cause.** An item is stored only after its parents, and nothing said that a later one had been turned away.

**Fix.** A writer whose damaged copy has not been replaced after 20 s signs an order that links past it. Until then `get` refuses where a later version is known. `verify` counts lost entries that stored items need.

**Test.** `TestAVersionThatIsDamagedEverywhereHidesNoLaterOne`.

**Cost.** It needs a writer's device that has the damaged item. If the whole entry is gone from every peer, its parents are unknown, and the later versions stay out of reach.

**Not done.** A writer could link past such an entry by guessing its parents. With none, an old text can become current. With the heads that it holds, a concurrent version can be hidden, and two writers can guess differently.
In `lost_entry_blocks_later_ones` every host also takes its copy for one that was put back, and serves nobody. Only the owner's `verify` reports the loss. Why the hosts' does not has not been traced.
