package mesh

import (
	"errors"
	"io/fs"

	"harborline/internal/identity/memberlist"
)

// LostMemberList returns the file of this peer's list of members, if that cannot be read and no other peer has brought the list back.
func (m *Mesh) LostMemberList() (path string, lost bool) {
	if m.MemberList(func(*memberlist.List) {}) {
		return "", false
	}
	path = m.members.path(memberlist.Suspension)
	_, err := readState[[][][]byte](m, path)
	return path, err != nil && !errors.Is(err, fs.ErrNotExist)
}
