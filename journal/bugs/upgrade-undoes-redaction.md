# At the upgrade, work that 0.4.0 had set aside became current

- **Found by** a model tester of the operator's tools, and again by the model that tested the first fix.
- **How it showed.** Under 0.4.0 a writer's offline edits were set aside after new terms, and the owner left them there, cut a name and shared the story. After the upgrade the older text was current, and the guest was sent it. The same happened if one of her two grants had ended with a retired laptop.
- **Cause.** The fix for [W5](W5-new-terms-set-work-aside.md) makes those edits count. They are then like any edit that arrives late, and the longer side is current.
- **Fix.** Work passes to another grant only past a cut that is marked `heritable`, which none of 0.4.0's is. The first fix marked only revokes and removes, and took every retire and succession for heritable. Those now carry the mark too.
  A succession takes it from its proposal, and the approvals sign it, so a proposal made under 0.4.0 can still be applied.
- **Tests.** `TestWorkThatAnEarlierReleasesNewTermsSetAsideStaysInReview`, `TestARetirementLeavesAnHeirUnlessAnEarlierReleaseMadeIt` and `TestAChangeOfOwnersLeavesAnHeirUnlessAnEarlierReleaseProposedIt`. The retirement was also played with both releases' programs.
- **Cost.** 3 bytes in each cut. That work stays under `set-aside` until someone accepts or declines it.
