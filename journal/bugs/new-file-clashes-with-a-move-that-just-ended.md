# A new file becomes a conflict copy of a document that has just moved away

CI failed `TestADraggedFileKeepsItsDocumentWhileTheOtherFolderHasYetToSendIt` once. A file had been dragged to another folder, and a new one was saved under its name. That ended as "tape (conflict 3fb92979).wav", beside no "tape.wav".

A folder reads its list of documents at the start of a pass, and asks later whether the holder of a name is being moved. The move ends in the background. If it ended between the two, the document was still listed and no longer moving, so it passed for a rival.
The folder now asks the store whether this device has moved such a holder away. That is one read, and only for a new file whose name belongs to a document with no file.

Sixteen runs of the old test did not show it. `TestANewFileKeepsItsNameIfTheDraggedOnesMoveEndsWhileItIsRead` forces the order.
