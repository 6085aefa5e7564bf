// Package apitypes turns the IDs, states and errors of the layers below into those of the API.
package apitypes

import (
	"time"

	"harborline/internal/app/local/visible"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/endtime"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Words lets package authority use names in its explanations.
func Words(names schema.Names) authority.Names {
	return authority.Names{
		Person: func(id identity.PersonID) string { return names.Of(id.String()) },
		Scope:  func(id authority.ScopeID) string { return names.Of(Audience(id)) },
		Team:   func(id authority.TeamID) string { return names.Of(id.String()) },
		Date:   func(d authority.EndDate) string { return endtime.Format(Date(d)) + Date(d).Format(" MST") },
	}
}

// Grant describes a grant.
func Grant(grant authority.Grant) schema.Grant {
	return schema.Grant{
		Grant: grant.ID.String(), Issuer: grant.By.String(), Person: ID(grant.To.Person), Group: Audience(grant.To.Scope),
		Scope: grant.Scope.String(), Level: Level(grant.Level), CanShare: grant.CanShare, Via: ID(grant.Via),
		NoHistory: grant.NoHistory, Until: Date(grant.Until), RenewedBy: ID(grant.RenewedBy), Live: grant.EndedBy == nil, Team: ID(grant.Team),
	}
}

// Date returns the zero time for no end date.
func Date(until authority.EndDate) time.Time {
	if until == 0 {
		return time.Time{}
	}
	return time.Unix(int64(until), 0)
}

// Access describes who has access, and through what.
func Access(who []authority.Access, names schema.Names) []schema.Access {
	out, words := make([]schema.Access, len(who)), Words(names)
	for i, access := range who {
		person := access.Person.String()
		out[i] = schema.Access{Person: person, Name: names[person], Level: Level(access.Level), Owner: access.Owner}
		if access.Owner {
			out[i].Through = "owner"
		}
		for _, grant := range access.Through {
			if out[i].Through != "" {
				out[i].Through += "; "
			}
			out[i].Through += grant.Text(words)
			out[i].Grants = append(out[i].Grants, grant.ID.String())
		}
	}
	return out
}

// Grants describes grants. The result is never nil.
func Grants(grants []authority.Grant) []schema.Grant {
	out := make([]schema.Grant, len(grants))
	for i, grant := range grants {
		out[i] = Grant(grant)
	}
	return out
}

// State says how far a write has come.
func State(state replicate.State) schema.State {
	switch state {
	case replicate.Local:
		return schema.Local
	case replicate.Saved:
		return schema.Saved
	case replicate.Replicated:
		return schema.Replicated
	default:
		return schema.Pending
	}
}

// Level names a level.
func Level(level authority.Level) schema.Level { return schema.Level(level.String()) }

// IDs formats IDs. The result is never nil, so that it is a list in JSON.
func IDs[ID ~[32]byte](ids []ID) []string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = codec.FormatID(id)
	}
	return texts
}

// ID formats an ID, or nothing for the zero ID.
func ID[ID ~[32]byte](id ID) string {
	if id == (ID{}) {
		return ""
	}
	return codec.FormatID(id)
}

// SyncState says how a space stands with other peers.
func SyncState(state replicate.SyncState) schema.SyncState {
	switch state {
	case replicate.Synced:
		return schema.InSync
	case replicate.Comparing:
		return schema.Comparing
	case replicate.Behind:
		return schema.Behind
	default:
		return schema.Offline
	}
}

// Audience formats the ID of a grant's audience, or nothing for the zero ID.
func Audience(id authority.ScopeID) string {
	if id == visible.ClosedGroup {
		return schema.ClosedGroup
	}
	return ID(id)
}

// Written describes a version that has just been written, without its state.
func Written(entry vault.Entry) schema.Written {
	return schema.Written{Resource: entry.Resource.String(), Version: entry.Version.String(), Blobs: IDs(entry.Blobs), Path: entry.Path}
}

// Lease describes the length of a lease.
func Lease(lease authority.LeaseSeconds) schema.Lease {
	if lease == authority.NoLease {
		return schema.Lease{}
	}
	return schema.Lease{Seconds: int(lease)}
}
