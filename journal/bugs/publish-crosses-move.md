# A publication that crossed a move was cut loose from its story

- **Found by** a model tester of the clients.
- **How it showed.** One admin moved a story to a group while another published it. At the new place `publish withdraw` said that there was no public copy, `erase --version` said "Confirmed", and a correction got a second link. Strangers went on reading the name.
- **Cause.** A document's copies were those that its own notes named, and a mover carries over only the notes that it has.
- **Fix.** A document that was moved here also has the copies of every document whose trail leads to it. That follows from what is stored, so it needs no repair and has no window.
- **Test.** `TestAPublicationThatCrossedAMoveBelongsToTheStoryAtItsNewPlace`.
- **Cost.** Asking for the copies of a moved document follows the trail of each published one in its space.
