# Redact's preview spelt out a hidden edit

**Found by** a tester (a model), as D10.

**How it showed.** An edit had crossed a move into a closed group. A writer at the old place previewed "Nowak", and was offered "Nowakowski" from that hidden version. An exact guess was confirmed by a count.

**Cause.** The preview read every version that the device could open.

**Fix.** Nobody is offered words from a version that they are not shown. For a member who is no admin, colleagues' hidden versions are not searched, and the preview says that an admin has to redact too. An admin's preview still counts them, since it is to erase them, and a guest's counts the earlier versions of their own copy.

The same tester noted that "Idas" was not offered for Ida. A short name is now offered with an s.

**Tests.** `TestAPreviewTellsNothingOfAnEditThatIsHidden`, `TestOtherFormsOfANameAreOffered`. **Cost.** None.
