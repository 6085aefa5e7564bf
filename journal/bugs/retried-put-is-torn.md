# A put that was tried again saved a torn file

**Found by** a tester, a model. After an early `conflict`, a Go program rewound its file and put it again. In 13 of 301 tries, 32 KiB were missing from a version that was called replicated.

**Cause.** `Put` returned while the transport was still reading the caller's file.

**Fix.** Every request's content is on loan until the call returns, and is not read afterwards.

**Test.** `TestARefusedPutLeavesItsContentAlone`.
