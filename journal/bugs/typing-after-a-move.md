# What was typed after a move was saved at the old, wider place

- **Found by** a model tester.
- **How it showed.** A story was moved into a closed group while an editor had it open. A name that was typed seconds later reached the group, but the whole space could read it in the old document's history.
- **Cause.** The editor went on saving to the old document without end, and the peer passed each save on.
- **Fix.** The field takes no more keys once the tab knows of the move (`static/sheet.js`), and says where to go on. What was typed before still follows.
- **Test.** `TestTypingInAMovedDocumentFollowsItAndDoesNotBringItBack`.
- **Cost.** The writer has to open the document in its new place.
- **What is left.** What is typed before the tab has heard of the move stays in the old history too, like any edit that crosses one.
