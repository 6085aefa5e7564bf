# A colleague's parts blocked a writer's erasure

- **Found by** testers, which are models.
- **How it showed.** The only author of a document could not erase it after a colleague's upload over it had broken off, or an admin had erased one of its versions.
- **Cause.** The order listed the colleague's parts or the admin's salvage, which a writer may not erase.
- **Fix.** It lists only the writer's own. The rest has no key left, and an admin's device collects it after six hours, like any abandoned part.
- **Test.** `TestAnAdminsSalvageDoesNotStopAWritersErasure`.
