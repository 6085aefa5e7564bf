# Prose merges word by word, and asks instead of rewriting

## The problem

Prose merged by paragraphs, and any word that one side had taken out was blanked wherever the other had typed it. So a guess about secrets rewrote ordinary text.
In pairs of small edits made apart, 90.2% came out as wanted, 3.0% got `[...]` and 3.7% lost a sentence. Git had 83.3% and Yjs 95.7%.

## The rule, and the attempt to refute it

The rule is in [merging.md](../docs/reference/merging.md): merge by place, ask about words that are back, and hold a passage out if a present reader never had its words.
Reading it against the key scheme showed six leaks. Each tightened it. All were found by reasoning, two of them only while it was being built.

| As first stated | The leak | Now |
|---|---|---|
| Check each present reader | A horizon is drawn before its grant. A merge between the two sees no new reader, and is sealed under the key that the newcomer then gets | The test is whether the version is open to everyone behind the latest horizon. It is made again when the merge's key is chosen |
| A version with the words was not erased | The typist's own version always has them, and is not erased | Nothing stands if the base, or a version between it and either side, was erased |
| The merge carries the question | A second merge takes its key from its first parent, which may be an edit that the newcomer reads | The key follows the parent that carries the question |
| Suggestions follow the rule | Erasing the version with the name removes the evidence, and the suggestion then fits with no question | A suggestion that would ask is recorded as unfit before the erasure |
| Later versions carry the question | An edit that follows a move becomes a version of another document, which does not | Its words are asked about anew there, or held out |
| Any merge may stand | In a guest's copy the result goes to the team as the guest's save, without the question. After a move, other people read | Only the team's document asks. After a move, only versions at the new place count |

One part is looser. Someone who is let in with history is not kept from the merge, since the same words are in the history that they were given.
One is stricter than it need be. A grant with history can draw a horizon too, and a passage that crosses it is then held out.

## Where the question is kept

| Option | Why not |
|---|---|
| Work it out from the history, as for undecided files | It walks the history at each write, and changes when that is thinned. An answer needs storing anyway |
| A note | It is a second item, which can arrive after the version that it should hold back |
| The words, or their hashes, in each manifest | The first version without the words would show them to a newcomer, or let one test a guess |
| The merge's manifest has their places, and each later one names the merge | Chosen. It costs 35 bytes a version while a question is open, and nothing otherwise |

## The merge

Spaces are no tokens, so line ends, wrapping and the final newline merge by themselves. The end of a paragraph is one.
Each side is compared with the base in three steps: paragraphs that moved, sentences that moved, and words within each pair of sentences. Edits are then ordered by their place in the base, and each goes with the smallest moved passage that has it.

| Tried or considered | Outcome |
|---|---|
| One word diff between unchanged sentences | It matched a sentence's stop with that of a new paragraph, so an addition landed in the wrong one. Reworded sentences and the ends of paragraphs are now matched first |
| Marking only one sentence, or two in a row | It missed "They blamed Gen. Lund and Sgt. Berg for it". No stop is sure, so the mark runs over the paragraph's changes |
| Trusting the old test for repeated lines | One seed in the first 400 gave a source's consent to another, since repeated lines are never seen to move. A move now ties them too |
| A base joined from two versions, with the finer merge | It had a word twice, each head seemed to delete one, and the word vanished. Such a merge is now refused |
| `[...]` for each deleted word that a clash keeps | Two changes to neighbouring words would get a placeholder. Only a word written like a name gets one, and the rest are asked about |
| Letting editors combine whatever now merges | Two acceptances of one suggestion were typed twice. Editors still go by paragraphs when they decide what to combine |

## The result

On ten fresh seeds of 200 pairs each, through the real program, all 2,000 came out as wanted, with no placeholder, lost sentence or conflict copy.
That is one English story and five kinds of edit. `TestSmallEditsInAnyScriptComeOutAsAnEditorWouldHaveThem` plays those kinds on made-up text in six scripts.

## What it does not do

While a question is open, a newcomer without history has no text of the story at all, and a guest gets no later one.
An edit that its own device makes again, after an erasure or a move to fewer readers, never asks. Its passage is held out.
