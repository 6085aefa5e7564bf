# Putting back only the aliases revived a replaced link

- **Found by** a tester, which is a model. [An earlier fix](passphrase-pauses-source-links.md) caused it.
- **How it showed.** A reporter replaced a source's link, and later put back `aliases/` from a backup. The holder of the old link was let in.
- **Cause.** The withdrawal was only in the aliases' file, and only a restore of the main store pauses links.
- **Fix.** Every withdrawal also goes in the everyday list at once. That is kept with the main store, so a restore that loses it pauses the link.
- **Test.** `TestAReplacedLinkStaysDeadWhenOnlyTheAliasesArePutBack`.
