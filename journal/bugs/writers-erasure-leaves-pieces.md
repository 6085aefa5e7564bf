# A writer's erasure left encrypted pieces on hosts

- **Found by** a developer, which is a model.
- **How it showed.** An admin erased a version, and a writer then erased the next. The blobs that those two had shared stayed on every disk.
- **Cause.** They lay in the admin's salvage, or in a colleague's parts, and a writer's order may not name those. Nobody looked at them again.
- **Fix.** An admin's device looks at a document's salvage and kept parts after each erasure by a writer, and erases what no version uses.
- **Test.** `TestWhatAWritersErasureLeavesInAnAdminsSalvageGoesToo`.
