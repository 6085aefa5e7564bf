# A guest has only the current text

A guest's copy got a version for each save of the team's. So a name that was typed and then taken out was in the guest's history, even if they accepted the share afterwards.
While the redaction was held back, the copy was deleted: the guest was told so, and could read it under Deleted. Testers, which are models, found both in the web app.

| Option | For | Against |
|---|---|---|
| Erase each text of the copy once the next is there | Nothing stays on the device | An offline guest's edit loses its base, and can only become a conflict copy. Each save costs an erasure, and a new pin for each comment |
| Erase only the texts that have a word which was taken out | Fewer erasures | Any corrected typo is such a word |
| Show only the current text, and erase earlier ones until the guest has joined | Merges are as before. A guest's device never gets what was replaced before it came | What it was sent since stays on it, encrypted |

The last was built. The others were weighed by reasoning only. A device that was sent a text could have shown it then, so keeping it for merging tells nobody anything new.

One function, `Catalog.ShownVersions`, says what a guest is shown. The history, reading or restoring by version, and the editor all ask it. The team's note of what it has taken in is now also written in the guest's group, so that the guest's device can tell which of its own saves still wait.

An editor is normally led from an origin through each later version, which would hand it the earlier texts. A guest's editor begins at the current text whenever that way passes a version that it lacks and may not be shown.
