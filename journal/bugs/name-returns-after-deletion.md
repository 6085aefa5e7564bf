# An edit that won over a deletion brought back a name

- **Found by** a model tester.
- **How it showed.** Ann took a name out of a story and deleted the story. Bob's offline edit of another paragraph made it current again, with the name.
- **Causes.** Only folders and editors joined an edit with a deletion. A plain write followed the deletion as if it held nothing, after which nobody could join the two.
  In a join the edit won every clash, and with a newcomer a deleted text that had any new word was left out whole. A deleted text that did not open was taken for none.
- **Fix.** The background watcher joins them, and a write leaves such a deletion concurrent. The texts merge whole, or both are kept. The deleted one is current only if the edit alone has words that the other took out (`settle/deleted.go`).
  With a newcomer, the sentences that changed before the deletion are dropped whole, since either wording may be the one with the name.
- **The same kind.** Another model tester showed a clash across a one-word sentence, which was dropped with no copy. Its partial merge also doubled that sentence, since one side's text had run it into the sentence before (`merge/blend.go`, `TestASentenceThatRunsIntoAnotherIsNotDoubledBesideAClash`).
- **Regressions,** found by model testers. At first the deleted text won every clash, which undid a redaction in the edit. A clash with no cut word dropped the deleted text's corrections with no copy.
  What was not text stayed deleted, so the upgrade deleted a live photo and withdrew its public copy. Then a clash in another paragraph undid a cut, so the changes that clash with nothing are taken beside the copy. And a guest did not count as a newcomer, so the upgrade sent one the deleted words.
  Each is now a case of the test.
- **Later.** If each side had taken out words that the other has, the edit was current, and with a newcomer it was so after any clash. Nothing tells which side has the name, so the sentences with such words are now left out, and the texts are kept as conflict copies (`merge/without.go`).
  An erased base gave the edit the name too. The side that erased it now wins, as it does with no deletion.
- **What is left.** A file that is not prose has no sentences to leave out: a table or a program may be wrong without a line. If both sides replaced something there, or it is not text, the edit is current. With a newcomer there is no copy either.
- **Not chosen.** Dropping only the replaced words leaves sentences that nobody wrote. Dropping the sentence with no copy changes a story in silence.
- **Tests.** `TestAnEditThatCrossesADeletionBringsNoNameBack`, `TestConcurrentWorkIsAllKept`, `TestAnEditThatCrossesADeletionBringsNoErasedNameBack`, `TestWithoutDropsTheWholeSentencesThatKeepACutWord`.
- **Cost.** A story can come back without a sentence that both changed, or empty if that was all. More conflict copies, and such a copy has the name, as in any conflict with a redaction. The edit is current for a second or more before the join.
- **Replaced.** A deletion now wins, and these rules are gone: see [removed words](../removed-words.md).
