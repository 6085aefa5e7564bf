# A slow admin's device sent a guest their own words again

Found by `mixed.py`, seeds 60103 and 88111, on overloaded cores. A story with a writing guest ended with doubled paragraphs, and was still being joined long after the last write.

A round reads the guest's copy first, and the team's text last. A slow join lay between the two, and meanwhile another admin took in more of the guest's saves. The round passed that text on, on top of the old versions that it had read. The guest's additions then seemed to have been made twice, a merge kept both, and the team took that in. It happened three times in the record of 60103.

A round now reads the copy again before it passes a text on. It begins again if a version that it did not know has been taken in or passed on. If the text has guest work that the copy does not explain, it first hears from the hosts. That costs one exchange for each edit that goes from one guest to another.

Rival joins kept the devices busy. A join is now dropped if another of the same heads came while it was being worked out, and versions that agree are joined without working out their base.

| Option | Result |
|---|---|
| Keep a paragraph once if both sides added it | Two passages may share a line by right |
| Begin again whenever the copy has changed | A guest who saves often would get nothing |
| Begin again if another device has carried a version | Chosen |

A round that has something to erase checks too. An erasure waits for nobody, so where the hosts must be heard it erases first, and begins again.

Left: a join of eight heads of that story takes 3 s, and far longer under overload.

Tests: `TestARoundThatAnotherAdminOvertakesDoublesNoParagraph`, `TestWhatWasTakenInFromAnUnknownVersionIsPassedOnOnlyOnceTheHostsHaveAnswered`, `TestAJoinThatAnotherHasOvertakenIsNotWritten`.
