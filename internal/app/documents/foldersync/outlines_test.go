package foldersync

import (
	"errors"
	"time"

	"harborline/internal/sync/store"
)

// DropOutlines leaves of the former files in an index only what releases up to 0.5.0 kept.
func DropOutlines(dir string) error {
	x, err := openIndex(store.OS, dir, naming{}, false)
	if err != nil {
		return err
	}
	for _, r := range x.all(outlined) {
		x.forget(r)
	}
	for _, r := range x.all(earlier) {
		x.put(record{Kind: earlier, Resource: r.Resource, Hashes: r.Lengths})
	}
	return errors.Join(x.commit(), x.log.Close())
}

// AgeUnread moves back the times at which unread files went.
func AgeUnread(dir string, by time.Duration) error {
	x, err := openIndex(store.OS, dir, naming{}, false)
	if err != nil {
		return err
	}
	for _, r := range x.all(outlined) {
		if aged := *r.Outlines; aged.Unread != 0 {
			aged.Unread -= int64(by)
			x.put(record{Kind: outlined, Resource: r.Resource, Outlines: &aged, Generation: r.Generation})
		}
	}
	return errors.Join(x.commit(), x.log.Close())
}
