# A dragged file forgot its document when it was held for another reason

**Found by** the driver of two synced folders, at seed 93113, which a model ran.

**How it showed.** A story had been moved to a closed group, and its file was dragged from there to the wider folder, where it was held. It was saved anew and dragged back. The story was deleted, and the file was not taken for it.

**Cause.** The wider folder still had a record from before the move, with the same bytes. It took the file for a rename of that, and held it again because that document had moved away. This second hold was made without tracing the file, and so did not name the document that the first had named.

**Fix.** A new hold of the same bytes keeps the document of the old one.

**Test.** `TestAHeldFileKeepsItsDocumentWhenItIsHeldForAnotherReason` fails without the fix.

**Cost.** None.
