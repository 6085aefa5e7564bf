package ownlist

import (
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// CheckRoomForMinor refuses a contact or a followed link that a recovery might not bring back.
func CheckRoomForMinor(m *mesh.Mesh) error {
	if m.ListRoom().Free < keptForSpaces {
		return schema.Errorf(schema.CodeTooLarge, "your list has no room for more contacts or followed links").WithHint("remove some that you no longer need")
	}
	return nil
}

// CheckRoomForSpace refuses a space or a source that a recovery would not find.
func CheckRoomForSpace(m *mesh.Mesh) error {
	if m.ListRoom().Major < oneSpace {
		return schema.Errorf(schema.CodeTooLarge, "your list has no room for more spaces or sources").WithHint("leave a space, or delete that of a source who is finished")
	}
	return nil
}

// Problems says what a recovery would not bring back.
func (l *List) Problems() []string {
	switch room := l.Mesh.ListRoom(); {
	case room.Major < 0:
		return []string{"your list is full, so a recovery or a new device would miss some spaces or sources: leave or delete those that are finished"}
	case room.Free < 0:
		return []string{"your list is full, so a recovery or a new device would miss some contacts, followed links or read marks: remove some contacts or links"}
	}
	return nil
}
