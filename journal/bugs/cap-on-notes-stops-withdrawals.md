# A cap on notes stopped withdrawals

- **Found by** a tester, which is a model.
- **How it showed.** After 5,230 publications an admin's device could withdraw nothing. A writer's could delete no published story after 193 deletions.
- **Cause.** Each of those acts writes a note, and one device's notes in a scope were capped at 4 MiB for an admin and 64 KiB for anyone else.
- **Fix.** That cap applies only to those who could never write. A writer could fill the same memory with documents. The store's allowance for notes remains, and grows with the space.
- **Test.** `TestWritersAndAdminsAlwaysHaveRoomForANote`.
