# No guess rewrites prose, and a sentence is never spliced

## The problem

[Merging by words](merging-by-words.md) left four kinds of fault.
A name came back unasked in another grammatical form, in a pasted passage, or with an accepted replacement.
A clash could splice two sentences. An edit with no base was still blanked by guess. And ordinary words raised questions.

## Other forms of a name

| Option | Outcome |
|---|---|
| A stemmer for each language | Not built. It needs the language to be known, and stemmers are made for ordinary words |
| Any two words that begin alike | Not built. Every verb of an inflected language would ask |
| Two words that may be names, and begin alike for half of the shorter | Chosen. It asks in 2 of 2,000 English pairs of a deleted and an added sentence |

Finnish Mäki and Mäen share two letters, so short names need only two, and "Rome" asks after "Robin" has gone.
Korean and Arabic have no capitals, so any word may be a name there. A form is spared if the text still has a word that begins as much like it.
That test is not made for words with capitals: "Павильон" would have spared "Павла".
Since it is a guess, it holds no passage out: "Rome" would have become `[...]`. Open editors leave to the merge whatever it would ask about.
A name of three letters also matches without its e, for Лев and Льва.

No likeness covers Seán and Sheáin, Pádraig and bPádraig, Robert and Bob, and Ivanov and Иванов. Spelling cannot show that two names are different people.

| Option | Outcome |
|---|---|
| More rules for each language's prefixes and mutations | Only the h of Irish was added, for places where the rule below sees no name. Nicknames have no rule |
| Ask about every new name, if the other side took out any word with a capital | Not built. Most deleted sentences begin with such a word, so ordinary edits would ask |
| Ask about every new name, if the other side took out a name of the base | Chosen. A name has a capital inside a sentence, or opened a sentence that stays. Names that were typed and deleted again do not count, or every mended slip would ask |

The price is a needless question when one side drops "Monday" while the other adds "Dover". German would ask about most nouns, so at first it kept to likeness.
The readers who must be shown to know something are asked about the name that went, since nobody has had the new one.

That left out a nickname that begins a sentence, and all those in German or in a script without capitals. The test is now the other way round: a word may be a name unless it is on a list of common words, is in small letters, or follows a German indefinite article. A definite article shows nothing, since people say "der Sepp".
In a script without spaces, a character is new if it and both its neighbours stand among other characters than before. A deletion changes only two of those, so two deletions ask nothing.
The price is a question at most merges in those languages in which one side removed a word and the other typed one. A nickname in small letters is still missed: to ask about it is to ask about every word.

A guess still held a passage out in two places. A colleague's work on a late edit could not be made again, so the story was disputed. And after **Redact**, "Will" for "William" was held out and then merged after all, by a base that had the blank, with no question. Both now ask.

## A text for newcomers while a question is open

Someone without history has no text of such a story. The idea was to write them one without the sentences that are asked about. Four ways to do it were weighed by reading the code, and none was built.

| Where the shorter text would be | What stands against it |
|---|---|
| The story's next version, with the sentences in a conflict copy | A guess would change everyone's text because one reader came |
| A version beside or before the current one | To a merge, a copy or a publication it is a deletion of those sentences. Each reader of heads and histories would have to pass over it, and one that forgets loses text or withdraws a page |
| A page of the inventory | Erasing a version does not reach pages, so erased words would stay |
| A hidden document, as comments have | The likeliest. It needs a stored format, a rewrite after each save of the story, a read-only state in the editor, the API and synced folders, and a place in Redact and in each kind of erasure. A miss there is a leak, where today's fault is a refusal |

## Pasted passages

Only new files were compared with asked stories. Now every save of a person's is, if its scope has such a story.
The first design compared with the story's present text. A passage is usually cut before it is pasted, and by then the story no longer has it. So the merge's own text counts too.
What a story guards is kept as hashes for each version, so a key that is typed elsewhere reads no story again.

## Splices

The property test now wants each side's sentence in the text or offered whole, and checks the text that each choice alone gives.

| Step | Seeds that failed |
|---|---|
| Only the touching words clash | 18 of 2,000 had a splice in the merge itself |
| All edits in the base's sentence fall together | 4 of 2,000, counting the choices |
| Deletions join in, and a close likeness elsewhere beats a fair one in place | 16 of 8,000 |
| Edits in one sentence of a side fall together too | 1 of 8,000 |
| So does the rest of a sentence that has moved in part | 1 of 12,000 |

Nearly all came from "Dr." and "Yahoo!", whose stops end no sentence. A stop after a capitalised or very short word is now unsure, and the clash runs on over it.
In the seed that was left, one side typed "Dr." just where a sentence had ended, and the other added a sentence there.
Those two now touch, if the new word is a title or an initial, or if the word after the stop has changed too. Any new capitalised word was not enough: "him." often becomes "Robin." while a colleague writes on.
The price is a larger clash: the loser's other edits in that sentence go to the conflict copy too.

## Typists who pause at one point

Three people who typed at one point, with pauses of 6 s, had their words interleaved in about two runs of eight. After a pause they count as apart, and editors leave to the merge of texts whatever looks like a move or a cut word.

| Cause | Change |
|---|---|
| A sentence that is typed again looks moved | An edit that has deleted at most 8 bytes moves nothing |
| Each of several bases lacks keys that both sides have, so a word that two people's keys form looks new | A finding is checked against the text that all the bases come to |
| "unionxq" runs into a colleague's "The", and passes for a name | Such a word counts only if its last part has gone too |

The rule about new names made this worse at first: four runs of eight failed, since "End" seemed redacted once it had become "wiEnd". With the three changes, 22 runs of 22 passed.

## No base

The eraser left a note of which words the erased version had, and a spelling rule blanked them. Both are deleted.
The winner now stays as it is, and asks about each word that the loser lacks. If some reader cannot be shown to have those words, the version is sealed behind every horizon.
An edit that a move left behind goes on waiting after the answer, so a note says that it has asked. Without it, each later word of the story would be asked about too.

A name then stays for the story's present readers until a writer answers. No design that leaves ordinary text alone avoids that.
With the base gone, "the loser redacted this" and "the winner added this" are the same two texts.
A note of the erased version's words tells them apart, but only for an erasure and not for a thinning, and it cannot tell a redaction from a rewording. Acting on it gave "The mayor [...] the [...]".
Those readers had the name already, and the edit's own device merges exactly if it is online.
That argument [was refuted](limits-tried.md#those-that-were-refuted): IDs on the words would tell the two apart.

The blanking had hidden three faults. When the earlier save won a clash, it was compared with itself, and asked nothing.
An edit that a move left behind had no base, though the move had copied that very text to the new place. That copy is now the base.
And a save that was made again and then deleted lost to the eraser's text, which it already had. A note now names that text as its base.
Merging the two before the deletion was not built: the reviewer would be shown a text that the eraser never wrote.

## Ordinary words

In 2,000 pairs from an English story of 20 sentences, one side deleted a sentence and the other added one. 186 asked.

| Option | Outcome |
|---|---|
| Spare short words in small letters | It would spare 103, and leaks a handle such as "kim" |
| Spare words that the scope's other documents have | Not built. Devices would differ, and a contact list has the name |
| Spare articles, prepositions, conjunctions and auxiliaries, from a list | Chosen: 137 ask. Pronouns stay out of it, since "she" can be a redaction |

A mended slip, such as two letters the other way round, is no longer a cut at all. So it withdraws no publication. A word with a capital or a digit is never taken for a slip.
