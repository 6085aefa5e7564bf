# Typing goes with a paragraph that is moved

To Yjs a move is a deletion and an insertion. Testers, which are models, moved a paragraph while a colleague typed in it. The letters that the mover had seen went to the new place, and the others stayed behind. Two people who moved one paragraph got it twice.

| Option | For | Against |
|---|---|---|
| Leave every move to the merge of texts | One mechanism | A cut and its paste are seconds apart. The cut has been combined by then, and nothing is concurrent with the paste |
| Give paragraphs an identity in the editing state | Exact | A new stored format, and a paste from the clipboard has no identity |
| The mover's tab fetches the stranded letters | It knows what it cut | It cannot move the typist's caret, so the next key is stranded again |
| The typist's tab carries its own keys and caret along | Each key has one owner, so it is carried once | It needs the tab to be open, and the passage to come back unchanged within a minute |

The last was built, as `stranded.js`. The others were weighed by reasoning only. The merge of texts has the cases that it cannot see: a move that crosses typing done apart, and two moves that cross each other.

The first version also took out words next to the pasted passage, if the user had deleted the same words there lately. The mover's own tab then deleted the start of the paragraph, since its user had cut all of it. Now only what the colleague inserted can be stale.
