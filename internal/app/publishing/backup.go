package publishing

import "harborline/internal/app/local/home"

var _ home.Revocable[Unreleased] = Unreleased{}

// FromBackup has a deferred publication given up, since it may have been withdrawn.
func (u Unreleased) FromBackup() Unreleased {
	if u.Deferred != nil {
		deferred := *u.Deferred
		deferred.Store, u.Deferred = "unknown", &deferred
	}
	return u
}
