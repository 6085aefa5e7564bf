# What a folder cannot know

[Bringing back](../bringing-back.md) has what was built, and the options that lost. These limits stay.

## A copy of something erased that has lost its outline

An erased text is sent unasked if it comes back with many of its sentences changed or its lines wrapped anew, or into a live folder of a device whose folders never had it.
So is an edited erased picture, once the user has allowed another picture a day or more after the erasure.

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

## A picture that no longer looks like the old one

A new picture is held if it has the bytes of one that a colleague replaced or deleted, is named after it, or looks like it or like a large crop of it. A small crop, a tilted or repainted one, or a collage under an unrelated name is sent.
No comparison closes that. Edits lead from the old picture to any other by small steps, and the file does not say which steps were taken: a patch of wall from the old photo is also a patch of wall from a new one.
A finer comparison would move the line, at the price of more questions and time, and so would decoders for HEIC, raw files, sound and video. Those, and files of over 8 MiB, are known by their bytes and names alone, as are scanned PDFs.
That part is a matter of cost and could be built, so the manual lists it as a leak.
