# An erasure undid a colleague's cut

Found by `TestEveryWordKeepsItsPlaceThroughAllKindsOfWork`. One person cut a name and erased the version that had it. A colleague, offline, cut another name from that version. His text became a conflict copy, and the story kept the name that he had cut.

With the base erased, the eraser's side won whole.

The winner now loses what the loser's own saves show to have been cut. Nothing shows what the first of them cut. So the winner also loses each word with a capital that the first version after the gap has and the loser lacks. To blank every such word, as after thinning, would take the eraser's "a clerk" too. At first only a capital in mid-sentence counted, and a tester, a model, showed that this missed "Dr. Quillon".

Test: `TestACutHoldsThoughItsBaseWasErased`.
