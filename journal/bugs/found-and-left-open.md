# Finds that are open

Model testers found these. No fix was tried, for lack of time. Each has a script in e2e/known.

- **erased_then_published_after_move.** `sourceErased` looks for the published version only at the place where it was published. The copy that a move made of it has another ID, and once that is erased nothing says which version it stood for.
- **twice_moved_copy_outlives_erasure.** An open move whose original was erased deletes its copy, and any renames of that. It does not follow a second move.
- **crashed_move_meets_edit.** A planned move is taken up only if its copy has the original's current bytes. The plan could name the version.
- **unnamed_space_not_found.** That a space is expected back is not remembered over a restart, so a name that has yet to arrive is refused as unknown.
