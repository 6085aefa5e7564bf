# Finds that are open

Model testers found these. No fix was tried, for lack of time. Each has a script in e2e/known.

- **unnamed_space_not_found.** That a space is expected back is not remembered over a restart, so a name that has yet to arrive is refused as unknown.
