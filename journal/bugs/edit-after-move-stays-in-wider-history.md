# An offline edit stays readable where its story was moved from

This is not fixed.

- **Found by** a model tester.
- **How it shows.** A story goes into a closed group, and an offline member of that then adds a name. A reader outside the group finds it in the old place's history.
- **Cause.** The edit is sealed under the old scope's key when it is written, and sent before its device has heard of the move.
- **Tried.** The author's device thinned the edit from the old history once it was saved at the new place. On real peers the outsider read it on arrival, and still did 10 s after it had followed the move. Where the thinning does happen, a confirmed version can no longer be read, which breaks the promise that versions are kept.
- **Not tried.** Holding the edit until its device has caught up would stop a device without a lease from uploading. Sealing it under a key that is handed out only after catching up is a change of protocol, and needs a second holder of that key before the write counts as saved.
- **What a fix needs.** The edit must never leave its device under the old key. A version that no peer has saved can be erased there at no cost to any promise, as is done for [an old update](upgrade-publishes-a-waiting-update.md). But the device must first hear of the move, and one comparison both sends and fetches. Hosts cannot hold it back, since they cannot tell a move from an edit.
- **Test.** `e2e/known/edit_after_move_stays_in_wider_history.py`, which is expected to fail.
