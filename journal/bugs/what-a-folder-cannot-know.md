# What a folder cannot know

[Bringing back](../bringing-back.md) has what was built, and the options that lost. These limits stay.

## A copy of something erased that has lost its outline

An erased text is sent unasked if it comes back with many of its sentences changed, or into a live folder of a device whose folders never had it.

Take two histories that differ only in the letters of the erased file, or in its pixels. Erasing promises that a device keeps nothing by which a guess at those can be tested, so afterwards the device is the same in both.
Now one file is put into the folder. In the first history it is made from the erased one, and in the second it is new work. The device must do the same in both.
If it did not, whoever seized it could try names, by saving files and seeing which are held.

So the choice is to ask about all new work for ever, or to go by what a device may keep, which is lengths and the kind of file. Imports and newly added directories do the first, since one answer covers them.
A live folder that asked about every save would no longer sync, and its question would tell the user nothing. Finer lengths, those of words, would catch more, and give much of the text away.

## A capitalised word that is typed afresh

A colleague changes "They met on Monday" to "They met on Tuesday". Someone then adds "The report is due next Monday", and is asked.
Put "They called on Robin" and "The report is by Robin" in their places, and the same edit names a source whom a colleague has just cut.
Only the meaning differs. A list of harmless words does not help: April and May are names, and the day of a meeting can give a source away. The question quotes the word, and takes one answer.

## A plain word among new neighbours

A colleague changes "We asked the nurse about it" to "We asked about it". Someone then saves "No nurse would talk". That is sent.
She may have reworded the stale sentence, or read the cut one and typed a common word. The bytes are the same, so the folder must do the same. To ask would be to ask about every "the" after any cut.
A word is held if it is back with two of its old neighbours, or is a name or a long number that had gone altogether. What gets through is a word with neither, or one whose phrase the current text has as often elsewhere, which its readers can see already.
In [the trial](../bringing-back.md#stale-edits-that-were-not-held) that was 3 of 17,808 stale edits. Marks that are no words, such as a table's rule, come back unasked too.

## A new picture, after another was removed

Once a colleague has replaced or deleted a picture, every new one is held, however innocent. So it is with recordings and other files that cannot be compared.
Edits lead from the old picture to any other by small steps, and the file does not say which steps were taken: a patch of wall from the old photo is also a patch of wall from a new one.
The folder must do the same with both, so [it asks](../bringing-back.md#asking-by-sort). Comparing pixels was tried, and sent whatever it did not recognise.

## A removed picture in a file that has been allowed

The user allows a picture, and then pastes the removed one into it, or types out what that showed. Either save is sent.
The first can have the same bytes as more retouching, and the second as a new note. To hold them the folder would have to hold every save, and would no longer sync.

## Text from a file that could not be read

A colleague replaces an encrypted PDF, or deletes one that some reader cannot open, and a text is saved. In one history the PDF had those words, and in another it had others. Without the password the device cannot tell the two apart, so it must do the same in both: [it asks](../bringing-back.md#words-that-could-not-be-read).
That holds for the next save too, and for one a year later. So a folder either asks about every save for ever, and no longer syncs, or at some point goes by an answer that it has had.
Wherever that point is, a paste just after it is sent. Here it is an answer for the same file, or any answer that is given over a day after the removal. Time alone never ends the question.
