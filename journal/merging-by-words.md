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
An edit that its own device makes again, after an erasure or a move to fewer readers, holds out each passage that would ask.

## The cases in full

| The two sides | The result |
|---|---|
| Changed different words | Both changes. If they are inside sentences of one paragraph, that stretch is marked for a second look |
| Added whole sentences or paragraphs at one place | Both, one after the other. What both added appears once |
| One moved a paragraph or a sentence, and the other edited or deleted it | The edit at the new place, or the deletion |
| Both moved one passage | It appears once, at one of the two places |
| One changed the line ends, the wrapping or the final newline | That change, and the other's words |

In Chinese, Japanese, Thai, Lao, Khmer and Burmese, each character counts as a word.
A passage counts as moved if it occurs once, and still shares 70% of its words with what it was. Otherwise it was deleted, and another was typed.

Two edits touch if no word, wall of a table's cell or end of a sentence lies between them, unless both only delete. An edit inside a passage that the other side deleted touches that deletion.
A sentence that is added at a stop touches an edit which may have made that stop an abbreviation's, as when "him." becomes "Dr.".
Changes to lines that repeat, as the fields of records do, clash if the other side changed what says whose lines they are.

What one side did to a sentence stands or falls together, so a clash takes in its whole sentences. A stop that may be an abbreviation's, as in "Dr.", ends none.

The editor offers each such passage as one choice. The two ends of a move are one choice too.
If one side only deleted words, right beside words that the other replaced, the passage gets both changes, and both versions get a copy.
If the wording that stays has a word which the other side deleted, rules 2 and 3 apply to it. If that word is written like a name, or rule 3 fails, it becomes `[...]`, and both versions get a copy.

Texts do not merge at all if their encodings differ, or if the result would break their front matter. One then stays whole, as with other files. It has `[...]` where the other deleted a name, and asks about the other words which that took out.
Nor do they merge if no device has the version that both were made from. The text that stays is then not changed, and asks about each word that the other lacks.
Unless every member could read those words already, it is also kept from those who were let in without history.

A word counts as taken out if a side no longer has it anywhere, or no longer has it between the same neighbours. That includes a word which it typed and deleted again.
A single letter or a number of up to four digits counts only between its neighbours. In a script without spaces, one neighbour is enough.

| Also | Asked about? |
|---|---|
| Another form of a name that is gone, such as Иванову for Иванов, Virtasen for Virtanen or 김민수를 for 김민수가 | Yes. Both must have a capital, or be in a script with none, and begin alike for about half their length. Müller and Mueller count as alike. A name of three letters may lose its e, as Лев does in Льва, and Seán may gain an h. That is a guess, so within one document it holds no passage out: the text is kept from whoever never had the name |
| Any name that one side brought into the story, while the other took one out, such as Bob for Robert | Yes, as a guess too. Here a name has a capital inside a sentence. The one that went may also have opened a sentence which stays. This does not apply to German, to scripts without capitals or in a guest's copy |
| A word in small letters whose spelling was mended by one letter, or by swapping two | No |
| An article, preposition, conjunction or auxiliary verb of English, French, German, Russian or Spanish | No, unless it is written like a name |

Every later version carries the question, and so does a document that is put in the place of a deleted one.
Another document of the scope gets a question of its own if a save brings it such a word, in a run of three words that the story or its merge has too. That covers the editor, synced folders and `put`, but not commits of chunks.

A mark for a second look is listed and answered in the same way. It holds nothing back, and goes once someone edits that stretch.
If the merge that asked is erased while its question is open, its words are unknown, so the story stays held until a writer answers.

A limit on history does not take the copy away, and the writers' inboxes list it until someone deletes it or answers. Its author's inbox says that it is theirs.
