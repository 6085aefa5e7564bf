# A sentence was torn between the text and a copy

Found by testers, which are models, who typed on while the link returned, in a paragraph that a colleague had changed.

A clash waited for a pause in other devices' typing, but not in the device's own. The editor then put its unsent keys into the winning text.

A clash now waits for everyone's pause. An editor with unsent keys saves them on its old base before it takes a clash in.

Test: `TestASentenceThatIsTypedOnAsTheLinkReturnsStaysWhole`.
