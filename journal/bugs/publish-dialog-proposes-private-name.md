# The Publish dialog proposed a story's private name

**Found by** a developer, a model, by reading. The story had been public under a chosen name, which was then erased or taken by another. One click published the private name. Rename and Publish also dropped the extension, and Publish took a blank name.

**Cause.** A dry run gave the story's name where a publication would have been refused, and the dialog passed that on as the user's choice. For a name that was taken, the dialog made one from the story's.

**Fix.** A dry run is refused as the publication would be. The dialog then leaves the name empty, and says why. A typed name without an extension keeps the old one, if that is of a known type.

**Tests.** `TestPublishProposesNoPrivateNameWhenThePublicOneIsLostOrTaken`, `TestARenameKeepsTheExtension`.
