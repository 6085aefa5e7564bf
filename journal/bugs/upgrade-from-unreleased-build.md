# An upgrade from an unreleased build sets saved work aside

Such work is now [disputed](../verdicts.md), since the store shows that it counted when it came. Homes of 0.4.0 are not affected.

- **Found by** a tester (a model).
- **How it showed.** Under commit `45bbef81` a writer cut a name offline. He got a second grant, and the laptop that had signed his first was retired. His work was current. After the upgrade it was set aside, and the name was current again.
- **Cause.** That build took every retire and succession for heritable, and wrote no mark in them. Today [only a marked one is](upgrade-undoes-redaction.md).
- **Why it stays.** Its unmarked records cannot be told from those of 0.4.0. Counting them would bring back work that 0.4.0 had set aside, which is the same fault for the users of a release. No fix was built. The versions are kept, and the changelog says to accept them.
