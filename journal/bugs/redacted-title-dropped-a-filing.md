# A redacted title undid a colleague's filing

**Found by** a tester (a model), as D11.

**How it showed.** Bob, offline, moved "Zofia Nowak.md" into `done/`, and Ann redacted the name. The story ended as `[...].md`, outside that directory.

**Cause.** If an eraser had changed a path at all, their whole path stood.

**Fix.** The two paths merge by their parts. A title that the eraser changed still stands, and so does their whole path if the merged one would keep a word that they took out of it.

**Test.** `TestFilingOfflineOutlastsARedactedTitle`. **Cost.** None.
