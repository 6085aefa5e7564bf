# A short stall tore a sentence if someone had pressed Enter

Found by a tester, a model. Two people typed at different places of one paragraph, one of them began a new paragraph, and a line stalled for 5 s. The story kept "He s", and the rest went to a conflict copy.

The rule that [keeps a sentence in its paragraph](sentence-lands-in-other-paragraph.md) compared whole lines, so any new line end near a colleague's typing made a clash. It now applies only if no word lies between the two changes, since only then is their order a matter of chance.

Test: `TestANewParagraphKeepsTypistsApartOnlyAtOnePoint`.
