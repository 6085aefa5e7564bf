# At the upgrade, work that 0.4.0 had set aside became current

This is open.

- **Found by** a model tester of the operator's tools.
- **How it showed.** Under 0.4.0 a writer's offline edits were set aside after new terms, and the owner left them there, cut a name and shared the story. After the upgrade the older text was current, and the guest was sent it.
- **Cause.** The fix for [W5](W5-new-terms-set-work-aside.md) makes those edits count. They are then like any edit that arrives late, and the longer side is current.
- **What was done.** The guest's copy now [holds such a draft back](guest-gets-earlier-draft.md). The changelog asks for a review before the upgrade. Keeping the edits aside would need every peer to agree on which ones 0.4.0 had seen, and nothing stored says so. No fix was tried.
