package foldersync

import "harborline/internal/app/local/home"

var _ home.Revocable[setting] = setting{}

// FromBackup allows for mount points that were noted since, and for a time when this device could not write.
func (s setting) FromBackup() setting {
	s.KnowsMounts, s.Barred = false, true
	return s
}
