# An owner who was not the founder recovered nothing older

- **Found by** a model tester.
- **How it showed.** The heir of a space lost her laptop, recovered with her code, and could read nothing from behind a horizon.
- **Cause.** An epoch is sealed to the recovery keys of the owners at the time. Epochs after a horizon do not lead to those before it.
- **Fix.** Each owner's device seals whatever an owner's recovery key cannot open to that key, in a bequest. It looks at each start, after a change of owners and when a key comes.
- **Test.** `TestAnOwnerWhoIsNotTheFounderRecoversEverything`.
- **Cost.** One small item for each scope after a change of owners.
- **After the upgrade.** Run with both programs: an owner who had recovered under 0.4.0 read every version once her old laptop, or a long-standing reader's device, was upgraded and online. A second recovery then needed neither. With no such device, the old versions stayed closed.
