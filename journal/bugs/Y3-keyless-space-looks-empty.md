# A space without its key was shown as empty

- **Found by** a model tester.
- **How it showed.** Ten minutes after a recovery with no colleague online, `ls` listed nothing and the status was in sync.
- **Cause.** A key whose maker had been removed was given up after ten minutes, so that a vandal's key could not close a scope for good.
- **Fix.** The timer is gone. A key is given up only if its maker is out and it is visibly spoilt: it claims to be sealed to this device and does not open, or it is not sealed to an owner.
- **Test.** `TestAMissingKeyIsNeverTakenForAnEmptyScope`, `TestASpoiltKeyHoldsUpNothingOnceItsMakerIsRemoved`.
- **Cost.** A vandal who seals rubbish to everyone makes a plain `ls` refuse on devices that join later, until the document is erased.
