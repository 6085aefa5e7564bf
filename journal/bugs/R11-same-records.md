# Two peers with the same records answered differently

**Found by** a model, in the project's journal.

**How it showed.** One peer had the votes that void a removed admin's cut. The other had imported the same records offline, and obeyed it.

**Cause.** Whether a late record is void follows from votes, and a peer without them took it to be in force.

**Fix.** A member waits for the votes if it is in touch, and otherwise refuses `can` where voiding the undecided records would change the answer. Exporting the votes as records would only have made the two sets differ. A peer that is no member has the export's `void:` marks to go by.

**Test.** `TestAPeerWithoutTheVotesDoesNotAnswerWhatALateCutDecides`.

**Cost.** `can` is unavailable for those people until the votes come. So is `who`, if anyone on its list is affected. The graph and the web app's list still answer, since an admin needs them to review that cut, and say that they may be wrong. The guard on a write goes by the records as they stand.
