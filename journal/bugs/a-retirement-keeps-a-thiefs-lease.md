# A retirement keeps a thief's lease

**Found by** a model tester, reading the fix that lets a long lease outlast its signer.

**How it showed.** A stolen laptop set the lease to `none`. Its owner retired it with `--keep none`, and the lease stayed with no word. A cut-off colleague then served a removed person without end.

**Cause.** `takeOverLease` signed again whatever the retired device had set.

**Fix.** A long lease is part of the review, as a grant is. It stays only on the user's word, and the result says when it has ended.

**Test.** `TestARetirementEndsALeaseThatIsNotKept`.
