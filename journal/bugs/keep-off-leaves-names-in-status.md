# The status still named a space that was kept off

- **Found by** a tester, which is a model.
- **How it showed.** Until a restart, `status` on the travelling device gave the name of the space, or of the source's space.
- **Cause.** A device remembers the name of a space that it has lost, to say which one it was.
- **Fix.** It gives no such name for a space that is kept off it.
- **Test.** `TestTheStatusNamesNothingOfASpaceThatIsKeptOff`.
