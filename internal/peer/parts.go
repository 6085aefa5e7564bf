package peer

import (
	"cmp"
	"time"

	"harborline/internal/app/documents"
	"harborline/internal/app/documents/comments"
	"harborline/internal/app/documents/erasing"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/app/documents/inbox"
	"harborline/internal/app/documents/redacting"
	"harborline/internal/app/documents/retention"
	"harborline/internal/app/documents/search"
	"harborline/internal/app/documents/search/sealeddir"
	"harborline/internal/app/guard/disclosure"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/local/budget"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/lookup/hostclock"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/trails"
	"harborline/internal/app/people/access"
	"harborline/internal/app/people/accesslog"
	"harborline/internal/app/people/devices"
	"harborline/internal/app/people/guests"
	"harborline/internal/app/people/invitations"
	"harborline/internal/app/people/members"
	"harborline/internal/app/people/owners"
	"harborline/internal/app/people/preparing"
	"harborline/internal/app/people/teams"
	"harborline/internal/app/publishing"
	"harborline/internal/app/publishing/following"
	"harborline/internal/app/spaces"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/findhosts"
	"harborline/internal/app/spaces/hosting"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/app/spaces/nearby"
	"harborline/internal/app/spaces/records"
	"harborline/internal/app/spaces/replacehosts"
	"harborline/internal/app/spaces/upgrading"
	"harborline/internal/app/status"
	"harborline/internal/app/status/health"
	"harborline/internal/app/status/operator"
	"harborline/internal/app/status/releases"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/net/beacon"
	"harborline/internal/sync/connect"
	"harborline/schema"
)

// parts are the jobs of a running peer, each below those that use it. The ways in use the exported ones.
type parts struct {
	life        *lifetime.Lifetime
	Self        *self.Self
	ownList     *ownlist.List
	catalog     *catalog.Catalog
	Events      *events.Service
	Contacts    *contacts.Book
	reach       *dial.Service
	Nearby      *nearby.Service
	Arrival     *awaitsync.Waiter
	Joining     *joining.Service
	Names       *naming.Resolver
	ledger      *records.Ledger
	Hosting     *hosting.Service
	upgrading   *upgrading.Service
	Operator    *operator.Service
	Network     *operator.Network
	Access      *access.Service
	AccessLog   *accesslog.Service
	Owners      *owners.Service
	Preparing   *preparing.Service
	Spaces      *spaces.Service
	finder      *locate.Finder
	Progress    *awaitsave.Tracker
	disclosure  *disclosure.Checker
	hostClock   *hostclock.Clock
	lateCuts    *copyredact.Watcher
	Door        *door.Door
	Publishing  *publishing.Service
	Documents   *documents.Service
	Comments    *comments.Service
	inbox       *inbox.Service
	Guests      *guests.Service
	guestKeeper *guests.Keeper
	originals   *trails.Watcher
	pinned      *trails.Watcher
	erased      *trails.Watcher
	Erasing     *erasing.Service
	Redacting   *redacting.Service
	Retention   *retention.Service
	Following   *following.Service
	searching   *search.Service
	Invitations *invitations.Service
	Members     *members.Service
	Teams       *teams.Service
	enforcer    *members.Enforcer
	Devices     *devices.Service
	Status      *status.Reporter
	Monitor     *health.Monitor
	Drain       *operator.Drain
	Releases    *releases.Service
	keeper      *replacehosts.Keeper
	successors  *findhosts.Finder

	handouts    *handouts.Record
	searchIndex *sealeddir.Dir
}

// newParts makes the parts empty, so that callbacks can name them before wireParts has filled them in.
func newParts(guestPauseSlack time.Duration) parts {
	shares := new(guests.Service)
	return parts{
		Guests:      shares,
		guestKeeper: guests.NewKeeper(shares, guestPauseSlack),
		originals:   trails.NewWatcher(),
		pinned:      trails.NewWatcher(),
		erased:      trails.NewWatcher(),
		Self:        new(self.Self),
		ownList:     new(ownlist.List),
		catalog:     new(catalog.Catalog),
		Events:      new(events.Service),
		Contacts:    new(contacts.Book),
		reach:       new(dial.Service),
		Arrival:     new(awaitsync.Waiter),
		Joining:     new(joining.Service),
		Names:       new(naming.Resolver),
		ledger:      new(records.Ledger),
		upgrading:   new(upgrading.Service),
		Hosting:     new(hosting.Service),
		Operator:    new(operator.Service),
		Network:     new(operator.Network),
		Access:      new(access.Service),
		AccessLog:   new(accesslog.Service),
		Owners:      new(owners.Service),
		Spaces:      new(spaces.Service),
		finder:      new(locate.Finder),
		Progress:    new(awaitsave.Tracker),
		disclosure:  new(disclosure.Checker),
		lateCuts:    copyredact.NewWatcher(),
		Door:        new(door.Door),
		Publishing:  new(publishing.Service),
		Documents:   new(documents.Service),
		Comments:    new(comments.Service),
		inbox:       new(inbox.Service),
		Erasing:     new(erasing.Service),
		Redacting:   new(redacting.Service),
		Retention:   new(retention.Service),
		Following:   new(following.Service),
		searching:   new(search.Service),
		Invitations: new(invitations.Service),
		Members:     new(members.Service),
		Teams:       &teams.Service{Due: upkeep.NewQueue()},
		enforcer:    &members.Enforcer{Due: upkeep.NewQueue()},
		Devices:     new(devices.Service),
		Status:      new(status.Reporter),
		Monitor:     new(health.Monitor),
		Drain:       new(operator.Drain),
		keeper:      new(replacehosts.Keeper),
		successors:  new(findhosts.Finder),
	}
}

// wireParts gives each part what it needs. Nothing has begun to run yet.
func (p *Peer) wireParts(kept tables) {
	everyday, dialer := p.everyday(), connect.NewDialer(p.endpoint, p.mesh)
	if p.Self.IsAlias { // a person has one set of contacts
		kept.contacts = everyday.Contacts.Table
	}
	*p.ownList = ownlist.List{
		Mesh: p.mesh, Role: p.role,
		Life: p.life,
	}
	*p.catalog = catalog.Catalog{
		Device: p.device, Node: p.node, Role: p.role, Vault: p.vault,
	}
	*p.Events = events.Service{
		Device: p.device, Counters: p.counters, Node: p.node, Vault: p.vault, Watchers: p.watchers,
		Life: p.life, Catalog: p.catalog,
		Holder:       func(space authority.SpaceID) *events.Service { return p.holder(space).Events },
		ResolveScope: p.Names.Scope,
	}
	*p.Contacts = contacts.Book{
		Device: p.device, Home: p.home, Upkeep: p.upkeep,
		Life: p.life, Self: p.Self, OwnList: everyday.ownList, MeansEverydaySelf: p.meansEverydaySelf,
		Table: kept.contacts,
	}
	p.Nearby = &nearby.Service{
		LAN: cmp.Or[beacon.LAN](p.config.LAN, beacon.System{}), Dialer: dialer, Mesh: p.mesh, Node: p.node, Approved: kept.networks,
		Self: p.Self, Catalog: p.catalog, Names: p.Names, Changed: await.NewBell(), Moved: await.NewBell(),
	}
	*p.reach = dial.Service{
		Device: p.device, Dialer: dialer, Home: p.home, Joined: kept.joined, Log: p.log, Mesh: p.mesh,
		Node: p.node, Role: p.role,
		Life: p.life, Self: p.Self, Catalog: p.catalog, Contacts: p.Contacts, Circle: p.circle, DialObstacle: p.endpoint.Obstacle, Nearby: p.Nearby.Addresses,
	}
	*p.Arrival = awaitsync.Waiter{
		Cancelled: kept.cancelled, Home: p.home, Mesh: p.mesh, Node: p.node, Role: p.role, Store: p.store,
		Vault: p.vault,
		Life:  p.life, Self: p.Self, Catalog: p.catalog,
	}
	*p.Joining = joining.Service{
		Cancelled: kept.cancelled, Device: p.device, Home: p.home, Joined: kept.joined, Log: p.log, Mesh: p.mesh,
		Node: p.node, Role: p.role, Upkeep: p.upkeep, Watchers: p.watchers,
		Life: p.life, OwnList: p.ownList, Catalog: p.catalog, Contacts: p.Contacts, Reach: p.reach, Arrival: p.Arrival,
		AwaitsVerdictFrom: p.Invitations.AwaitsVerdictFrom,
		Holder:            func(space authority.SpaceID) *joining.Service { return p.holder(space).Joining },
		IsAliasSpace:      p.isAliasSpace, Pending: kept.notices, LikelyHosts: p.successors.Likely,
	}
	*p.Names = naming.Resolver{
		Device: p.device, Home: p.home, Node: p.node,
		Life: p.life, Catalog: p.catalog, Contacts: p.Contacts, Arrival: p.Arrival, CountNotices: p.Joining.CountNotices,
	}
	clerk := &accesslog.Clerk{Device: p.device.ID(), Node: p.node, Vault: p.vault, Life: p.life, Catalog: p.catalog}
	*p.AccessLog = accesslog.Service{
		Node: p.node, Vault: p.vault, Catalog: p.catalog, Names: p.Names, Clerk: clerk, ForSource: p.Self.IsAlias,
		GuestGroups: p.Guests.Groups, GuestGroupsIn: p.Guests.GroupsIn,
		History: func(doc schema.Doc) ([]schema.Version, error) { return p.Documents.LogPage(doc, "", 0) },
	}
	*p.ledger = records.Ledger{
		Device: p.device, Node: p.node, Vault: p.vault,
		Life: p.life, Self: p.Self, Catalog: p.catalog, Names: p.Names, IntroduceHosts: p.Hosting.IntroduceHosts, NoteTimes: clerk.Note,
	}
	*p.Hosting = hosting.Service{
		Device: p.device, Home: p.home, Mesh: p.mesh, Node: p.node, Role: p.role, Vault: p.vault,
		Life: p.life, Catalog: p.catalog, Contacts: p.Contacts, Reach: p.reach, Names: p.Names, Ledger: p.ledger,
		Self: p.Self, Circle: p.circle, OwnersKey: p.ownersKey,
	}
	waits := replacehosts.WaitsOf(p.config.ReplaceAfter)
	*p.keeper = replacehosts.Keeper{
		Device: p.device, Log: p.log, Network: p.mesh, Node: p.node, Now: time.Now, Waits: waits, Every: min(p.config.ReviewEvery, max(waits.Urgent, time.Second)),
	}
	*p.successors = findhosts.Finder{
		Device: p.device, Joined: kept.joined, Life: p.life, Mesh: p.mesh, Node: p.node, Shunned: p.shunned,
		Every: p.config.ReviewEvery / 6, Patience: waits.Urgent,
		Hosted: func() []authority.SpaceID { return p.home.Settings.Get().Hosted },
	}
	*p.Drain = operator.Drain{Device: p.device.ID(), Settings: p.home.Settings, Mesh: p.mesh, Node: p.node}
	*p.Network = operator.Network{Settings: p.home.Settings, Mesh: p.mesh, Contacts: p.Contacts}
	*p.Operator = operator.Service{
		Home: p.home, Node: p.node, Upkeep: p.upkeep,
		Budget: &budget.Keeper{Node: p.node, Chosen: func() int64 { return p.home.Settings.Get().Budget }, Free: p.freeBytes},
		Life:   p.life, Contacts: p.Contacts, Reach: p.reach,
	}
	*p.Access = access.Service{
		Device: p.device, Counters: p.counters, Node: p.node, Vault: p.vault,
		Life: p.life, Catalog: p.catalog, Contacts: p.Contacts, Reach: p.reach, Arrival: p.Arrival, Joining: p.Joining,
		Names: p.Names, Ledger: p.ledger, Hosting: p.Hosting, Moving: kept.moves, Door: p.Door,
		Holder: func(space authority.SpaceID) *access.Service { return p.holder(space).Access },
		Guests: p.Guests.Readers,
	}
	p.Preparing = &preparing.Service{
		Node: p.node, Vault: p.vault,
		Life: p.life, Self: p.Self, Catalog: p.catalog, Names: p.Names, Access: p.Access,
	}
	*p.Owners = owners.Service{
		Device: p.device, Node: p.node, Vault: p.vault,
		Life: p.life, Self: p.Self, Catalog: p.catalog, Contacts: p.Contacts, Reach: p.reach, Arrival: p.Arrival, Joining: p.Joining,
		Names: p.Names, Ledger: p.ledger, OwnKey: p.ownersKey, IsAliasSpace: p.isAliasSpace, Inherit: p.Aliases.inherit,
	}
	*p.Spaces = spaces.Service{
		Device: p.device, Home: p.home, Node: p.node, Role: p.role, Upkeep: p.upkeep,
		Life: p.life, Self: p.Self, Catalog: p.catalog, Reach: p.reach, Arrival: p.Arrival, Joining: p.Joining,
		Names: p.Names, Ledger: p.ledger, Hosting: p.Hosting, CheckSpaceNameIsFree: p.checkSpaceNameIsFree,
	}
	*p.finder = locate.Finder{
		Node: p.node, Vault: p.vault,
		Life: p.life, Catalog: p.catalog, Names: p.Names,
	}
	*p.Progress = awaitsave.Tracker{
		Counters: p.counters, Node: p.node,
		Life: p.life, Names: p.Names,
	}
	*p.disclosure = disclosure.Checker{
		Handed: p.allHandouts, HasLoss: p.guardHasLoss, IsLeftover: foldersync.IsLeftover, IsAlias: p.Self.IsAlias,
		Device: p.device, Node: p.node, Role: p.role, Vault: p.vault, Catalog: p.catalog, Names: p.Names,
		Who:    p.Access.Who,
		Holder: func(space authority.SpaceID) *disclosure.Checker { return p.holder(space).disclosure },
	}
	*p.Publishing = publishing.Service{
		Home: p.home, Unreleased: kept.unreleased, Node: p.node, Store: p.store, Vault: p.vault,
		Life: p.life, Catalog: p.catalog, Reach: p.reach, Names: p.Names, Finder: p.finder, Progress: p.Progress,
		Disclosure: p.disclosure, Door: p.Door, Moving: kept.moves, Review: p.originals.Review, Gateway: p.Members.Gateway,
		Holder: func(space authority.SpaceID) *publishing.Service { return p.holder(space).Publishing },
	}
	*p.Documents = documents.Service{
		Device: p.device, Home: p.home, Node: p.node, Role: p.role, Settling: p.settling, Pinned: p.pinned, Moving: kept.moves, Vault: p.vault, TypingSlack: p.config.TypingSlack,
		Life: p.life, Catalog: p.catalog, Arrival: p.Arrival, Names: p.Names, Finder: p.finder, Progress: p.Progress,
		Disclosure: p.disclosure, Door: p.Door, Publishing: p.Publishing, Guests: p.Guests, Handouts: p.handouts,
	}
	p.lateCuts.Table, p.lateCuts.Catalog, p.lateCuts.Settler, p.lateCuts.Life = kept.sent, p.catalog, p.Documents.Settler(), p.life
	p.lateCuts.Moves, p.lateCuts.TakeDown, p.lateCuts.Others = p.Documents.Moves(), p.Publishing.TakeDownForCut, p.otherWatchers
	p.lateCuts.Now = p.hostClock.Now
	*p.Door = door.Door{
		Node: p.node, Vault: p.vault, Finder: p.finder, Settler: p.Documents.Settler(), Guard: p.disclosure.Guard, Guests: p.Guests,
		Hear: door.Hosts{Waiter: p.Arrival}.Hear, LateCuts: p.lateCuts,
	}
	p.departures = moves.Departures{Table: kept.departures, Service: p.Documents.Moves()}
	*p.Comments = comments.Service{
		Node: p.node, Vault: p.vault,
		Life: p.life, Catalog: p.catalog, Names: p.Names, Finder: p.finder, Progress: p.Progress, Disclosure: p.disclosure,
		GuestGroups: p.Guests.GroupsOf, Put: p.Documents.PutEdit,
	}
	p.settling.Remarks = p.Comments
	*p.inbox = inbox.Service{
		Device: p.device, Mesh: p.mesh, Node: p.node, Vault: p.vault,
		Catalog: p.catalog, Names: p.Names, Comments: p.Comments,
	}
	*p.Guests = guests.Service{
		Device: p.device, Node: p.node, Vault: p.vault, Outlast: p.Comments.Outlast,
		Life: p.life, Catalog: p.catalog, Names: p.Names, Ledger: p.ledger, Access: p.Access, Finder: p.finder, Disclosure: p.disclosure,
		Door: p.Door,
	}
	*p.Erasing = erasing.Service{
		Node: p.node, Vault: p.vault,
		Life: p.life, Catalog: p.catalog, Names: p.Names, Ledger: p.ledger, Access: p.Access, Finder: p.finder, Publishing: p.Publishing, Comments: p.Comments, Guests: p.Guests,
		Moves: p.Documents.Moves(),
	}
	*p.Redacting = redacting.Service{
		Node: p.node, Vault: p.vault, Table: kept.redactions, Watches: kept.redacted, Due: await.NewBell(),
		Life: p.life, Catalog: p.catalog, Names: p.Names, Finder: p.finder, Settler: p.Documents.Settler(), Publishing: p.Publishing, Comments: p.Comments,
		Guests: p.Guests, Erasing: p.Erasing, Search: p.Search, Identities: p.identitiesRedacting,
	}
	*p.Retention = retention.Service{
		Node: p.node, Vault: p.vault,
		Life: p.life, Catalog: p.catalog, Names: p.Names, Comments: p.Comments,
	}
	*p.Following = following.Service{
		Dialer: dialer, Home: p.home, Mesh: p.mesh,
		Life: p.life,
	}
	*p.searching = search.Service{Life: p.life, Libraries: p.libraries}
	*p.Invitations = invitations.Service{
		Device: p.device, Home: p.home, Joined: kept.joined, Mesh: p.mesh, Node: p.node, Role: p.role,
		Life: p.life, Self: p.Self, Catalog: p.catalog, Contacts: p.Contacts, Reach: p.reach, Joining: p.Joining,
		Names: p.Names, Access: p.Access, IsOwnAlias: p.isOwnAlias, Table: kept.invitations, Store: p.store,
		MainStore: p.everyday().store, MainMesh: p.everyday().mesh,
	}
	*p.Devices = devices.Service{
		Device: p.device, Home: p.home, Log: p.log, Mesh: p.mesh, Node: p.node, Restart: p.restart, Role: p.role,
		Upkeep: p.upkeep, Vault: p.vault, Watchers: p.watchers,
		Life: p.life, Self: p.Self, OwnList: p.ownList, Catalog: p.catalog, Contacts: p.Contacts, Reach: p.reach,
		Joining: p.Joining, Names: p.Names, Ledger: p.ledger, Invitations: p.Invitations,
	}
	*p.upgrading = upgrading.Service{Device: p.device, Node: p.node, Upkeep: p.upkeep, Ledger: p.ledger, Rules: p.rulesToStart()}
	p.Releases.Mesh = p.mesh
	*p.Monitor = health.Monitor{
		Counters: p.counters, Log: p.log, Mesh: p.mesh, Node: p.node, Version: p.version(), Every: p.config.ReviewEvery / 3,
	}
	*p.Status = status.Reporter{
		Device: p.device, Endpoint: p.endpoint, Mesh: p.mesh, Counters: p.counters, Node: p.node, Role: p.role,
		Settling: p.settling, Store: p.store, Vault: p.vault,
		Life: p.life, Self: p.Self, Catalog: p.catalog, Reach: p.reach, Arrival: p.Arrival, Joining: p.Joining,
		Names: p.Names, Access: p.Access, Devices: p.Devices, Invitations: p.Invitations, Monitor: p.Monitor, FolderProblems: p.folderProblems, NeverPublic: p.Publishing.NeverPublic, LateCuts: p.lateCuts.Problems, Free: p.freeBytes,
	}
}
