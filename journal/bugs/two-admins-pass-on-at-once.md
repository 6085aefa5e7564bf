# Two admins who passed texts to a guest at once doubled a paragraph

- **Found by** a model that traced doubled paragraphs in a run of `mixed.py`.
- **How it showed.** The guest's device merged the two texts, and had a new paragraph twice. If a name had been cut from it between the two, both wordings stayed.
- **Cause.** In the copy the two texts look like independent edits. Only the original's history shows that one follows the other.
- **Fix.** No device merges them in the copy. An admin's next round takes in what the guest wrote on either, joins that in the original, and passes the result on.
- **Cost.** If every admin goes offline at that moment, the guest reads one of the two texts until one is back.
- **Rejected.** Taking the text that was passed on first as the base. A slow admin passes on the older text last, and that would undo the newer.
- **Test.** `TestTextsThatTwoAdminsPassOnAtOnceComeToTheTeamsText`.
