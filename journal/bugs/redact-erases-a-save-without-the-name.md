# Redact erases a save that never had the name

A tester (a model) redacted "Eva Anderson". A colleague's `put` from a minute before was erased for good, since it had the word "son".

The rule for half-typed names took any version near a hit that had a start or end of a word. That is a guess, and it destroyed a save that someone had chosen to make.
It now takes only autosaves, and the merges and guests' copies that are made of those. For a whole save, the preview offers the piece as a word to add.

An editor that saves a synced file in the middle of a name makes such a save. That version now stays unless the piece is added.

Test: `TestAWholeSaveWithOnlyAPieceOfTheNameStaysAndIsOffered`.
