package cli

// globals are the flags that go before any command. afterGlobals knows them too.
type globals struct {
	Home string `type:"path" placeholder:"DIR" help:"The peer's home (default: HARBORLINE_HOME, or the platform's data folder)."`
	JSON bool   `help:"Print one JSON value on stdout."`
}

// commands is the grammar, in the order of the help page.
type commands struct {
	Globals globals `embed:""`

	Demo    demoCmd    `cmd:"" group:"Try it" help:"Share, edit and remove someone on a throwaway network."`
	Cluster clusterCmd `cmd:"" group:"Try it" help:"Start and stop a network on this machine."`

	Start     startCmd     `cmd:"" group:"This device" help:"Start the peer and open the web app. This is the default."`
	Autostart autostartCmd `cmd:"" group:"This device" help:"Start at login, or no longer."`
	Init      initCmd      `cmd:"" group:"This device" help:"Make an identity and its recovery secret."`
	Serve     serveCmd     `cmd:"" group:"This device" help:"Run the peer in the foreground."`
	ID        idCmd        `cmd:"" group:"This device" help:"Print this person's card."`
	Open      openCmd      `cmd:"" group:"This device" help:"Open the web app of a peer that serve runs."`
	Device    deviceCmd    `cmd:"" group:"This device" help:"Link, list and retire your devices, and set a passphrase."`
	Recover   recoverCmd   `cmd:"" group:"This device" help:"Get everything back with the recovery secret."`

	Contact   contactCmd   `cmd:"" group:"Sharing" help:"Remember people by name."`
	Space     spaceCmd     `cmd:"" group:"Sharing" help:"Create, list, rename and delete spaces."`
	Group     groupCmd     `cmd:"" group:"Sharing" help:"Create, list, rename and delete groups."`
	Grant     grantCmd     `cmd:"" group:"Sharing" help:"Give a person or a group access."`
	Share     shareCmd     `cmd:"" group:"Sharing" help:"Give one person one document, which stays where it is."`
	Shares    sharesCmd    `cmd:"" group:"Sharing" help:"List the documents that are shared that way."`
	Unshare   unshareCmd   `cmd:"" group:"Sharing" help:"End a person's share of a document."`
	Invite    inviteCmd    `cmd:"" group:"Sharing" help:"Make a single-use link that admits one person."`
	Source    sourceCmd    `cmd:"" group:"Sharing" help:"Share a space with an outside source, or be one."`
	Join      joinCmd      `cmd:"" group:"Sharing" help:"Accept an invitation, or follow a grant that was passed by hand."`
	Revoke    revokeCmd    `cmd:"" group:"Sharing" help:"Take access away, after showing who loses it."`
	Offboard  offboardCmd  `cmd:"" group:"Sharing" help:"Remove a person from every space, and show what is left."`
	Members   membersCmd   `cmd:"" group:"Sharing" help:"Find members of the cooperative, and keep the list of them."`
	Team      teamCmd      `cmd:"" group:"Sharing" help:"Make teams, and let them into spaces."`
	Owner     ownerCmd     `cmd:"" group:"Sharing" help:"Add, remove and replace the owners of a space."`
	Can       canCmd       `cmd:"" group:"Sharing" help:"Say whether a person may do something, and why."`
	Who       whoCmd       `cmd:"" group:"Sharing" help:"List everyone with access, and through what."`
	Sees      seesCmd      `cmd:"" group:"Sharing" help:"List all that a person can see in your spaces, and why."`
	Grants    grantsCmd    `cmd:"" group:"Sharing" help:"Show who let whom into a space."`
	AccessLog accessLogCmd `cmd:"" group:"Sharing" help:"Show who granted and removed whom, and when."`

	Inbox    inboxCmd    `cmd:"" group:"Documents" help:"Show mentions, replies and changes, and review all that waits for your decision."`
	Put      putCmd      `cmd:"" group:"Documents" help:"Write a file, or import a folder."`
	Get      getCmd      `cmd:"" group:"Documents" help:"Read a document, or export a folder."`
	Export   exportCmd   `cmd:"" group:"Documents" help:"Write a space or group to a directory, with its groups, history and access log if you ask."`
	Bundle   bundleCmd   `cmd:"" group:"Documents" help:"Carry a space to one colleague in a file, when there is no network."`
	Ls       lsCmd       `cmd:"" group:"Documents" help:"List spaces, or the documents of a space or group."`
	Search   searchCmd   `cmd:"" group:"Documents" help:"Find documents by the words in them, or in their names."`
	Log      logCmd      `cmd:"" group:"Documents" help:"Show a document's history."`
	Comment  commentCmd  `cmd:"" group:"Documents" help:"Comment on a passage, suggest other words, reply, and resolve."`
	Question questionCmd `cmd:"" group:"Documents" help:"Answer what a merge asks about words that a colleague took out."`
	Rm       rmCmd       `cmd:"" group:"Documents" help:"Delete a document or a folder. Its history stays."`
	Redact   redactCmd   `cmd:"" group:"Documents" help:"Take a name out of a story, its history, its comments and its copies."`
	Erase    eraseCmd    `cmd:"" group:"Documents" help:"Destroy a document with its history, or one version, on every peer."`
	Erasures erasuresCmd `cmd:"" group:"Documents" help:"Show which peers have yet to carry out your erasures."`
	Cp       cpCmd       `cmd:"" group:"Documents" help:"Copy a document, a folder, or all of a space or group."`
	Mv       mvCmd       `cmd:"" group:"Documents" help:"Rename a document or a folder, or move it to another space or group."`
	Restore  restoreCmd  `cmd:"" group:"Documents" help:"Make an earlier version current again."`
	Pin      pinCmd      `cmd:"" group:"Documents" help:"Keep a document available offline on a device with little room."`
	Folder   folderCmd   `cmd:"" group:"Documents" help:"Keep a directory in step with a space or group."`
	Watch    watchCmd    `cmd:"" group:"Documents" help:"Print a line for each event."`

	Publish     publishCmd     `cmd:"" group:"Publishing" help:"Make a public copy of a document, or withdraw it."`
	RedactPages redactPagesCmd `cmd:"" group:"Publishing" help:"Make a copy of a PDF or a scan with names or boxes blacked out."`
	Follow      followCmd      `cmd:"" group:"Publishing" help:"Read anyone's public document, and keep it current."`

	Status   statusCmd   `cmd:"" group:"Upkeep" help:"Show how each space stands, and what is unsaved."`
	Offline  offlineCmd  `cmd:"" group:"Upkeep" help:"Keep working through an internet shutdown."`
	Nearby   nearbyCmd   `cmd:"" group:"Upkeep" help:"Find colleagues on a local network while the hosts are out of reach."`
	Settings settingsCmd `cmd:"" group:"Upkeep" help:"Show or change settings, such as whom to host for."`
	Host     hostCmd     `cmd:"" group:"Upkeep" help:"List, add and remove a space's hosts."`
	Hosted   hostedCmd   `cmd:"" group:"Upkeep" help:"On a community peer: list its spaces by size, and drop a space or a public page."`
	Network  networkCmd  `cmd:"" group:"Upkeep" help:"List the community peers and their health, and admit or expel one."`
	Release  releaseCmd  `cmd:"" group:"Upkeep" help:"Hear of your cooperative's releases and install one, or sign and hand one out."`
	Drain    drainCmd    `cmd:"" group:"Upkeep" help:"Move every space off this community peer, and say when it is safe to switch off."`
	Verify   verifyCmd   `cmd:"" group:"Upkeep" help:"Check all that is stored here, and repair it from other peers."`

	Version    versionCmd    `cmd:"" group:"Upkeep" help:"Print the version, as --version does."`
	Completion completionCmd `cmd:"" group:"Upkeep" help:"Print a shell completion script."`
	Complete   completeCmd   `cmd:"" name:"__complete" hidden:""`

	Blobs   blobsCmd   `cmd:"" group:"For programmers" help:"List the hashes of the encrypted pieces that are stored here."`
	Fetch   fetchCmd   `cmd:"" group:"For programmers" help:"Ask one peer for one encrypted piece."`
	Records recordsCmd `cmd:"" group:"For programmers" help:"Export and import the signed records of who has access."`

	// These are under inbox. Scripts also call them by these names.
	Notice   noticeCmd   `cmd:"" hidden:"" help:"The same as \"inbox notice\"."`
	SetAside setAsideCmd `cmd:"" hidden:"" help:"The same as \"inbox set-aside\"."`
	Unsaved  unsavedCmd  `cmd:"" hidden:"" help:"The same as \"inbox unsaved\"."`
	Late     lateCmd     `cmd:"" hidden:"" help:"The same as \"inbox late\"."`
	Reissue  reissueCmd  `cmd:"" hidden:"" help:"The same as \"inbox reissue\"."`
}
