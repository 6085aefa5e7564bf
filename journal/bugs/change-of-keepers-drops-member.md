# A change of keepers dropped a member, or a proposed suspension, in silence

- **Found by** a model tester of members and teams (T26).
- **How it showed.** Someone whom a leaving keeper had listed across a partition fell off the list, and nobody was told. A proposed suspension vanished when a change of keepers was accepted first.
- **Cause.** The change signs again only the listings that its home peer has. A proposal names the charter that it was made under.
- **Fix.** The member's device shows its listing to the present keepers, who are asked whether to list them. Former keepers can sign anything, so it is not automatic. An overtaken proposal stays a question, and accepting proposes it anew.
- **Test.** `TestKeepersAreAskedAboutAListingAndAProposalThatCrossedTheirChange`.
- **Cost.** The member waits two minutes first. A charter spreads faster than the listings that were signed again, so otherwise every member would write to the keepers.
