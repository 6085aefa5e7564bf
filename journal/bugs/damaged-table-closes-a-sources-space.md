# A damaged table closed a source's space

- **Found by** a tester, which is a model. Zeroing or removing each file of an alias's home in turn showed which did it.
- **How it showed.** After damage to the alias's settings, card, spaces or invitations, the space never opened again, and its unsent notes stayed out of reach.
- **Cause.** A peer does not start on a damaged `.json` file, so that its user can repair that. Nobody can reach one inside `aliases/`.
- **Fix.** Damaged settings are written again, and a damaged table is set aside. `status` says what may have been forgotten, until `verify --accept-loss`. The device that made the space can replace a link that it no longer knows.
- **Cost.** An unused link ends with a damaged table of invitations.
- **Tests.** The zeroed cases of `TestUnsentWorkOfAnAliasOutlastsTheLossOfASmallFile`, and `TestAReporterIsToldOfALinkThatTheDiskHasDamagedAndCanReplaceIt`.
