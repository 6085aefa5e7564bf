# Hosts of an unreleased build could not sync with today's, and nothing said why

- **Found by** a tester (a model).
- **How it showed.** A host of commit `45bbef81` and an upgraded one listed each other as offline, and neither named the version.
- **Cause.** The message `Milestone` was added while the protocol kept the name `harborline-sync/4`.
- **Fix.** The protocol is `harborline-sync/5`, so both sides warn. No release spoke the fourth.
- **Test.** It was played with both programs. No Go test has the earlier one.
- **What is left.** That build does not refuse a store that this version has opened, as 0.4.0 does.

A tester, which is a model, saw it again after 0.6.0: consents and reports had gained a date, so one erasure disconnected old peers with no word of versions. The protocol became `harborline-sync/7`.
