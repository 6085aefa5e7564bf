package foldersync

import (
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// record says that a file and a version were once equal. A change to either is
// measured from it. A record is never modified once it is in the index.
type record struct {
	Kind kind   `cbor:"1,keyasint,omitzero"`
	Name string `cbor:"2,keyasint,omitzero"`
	// Version is what the file was, and Anchor the last version before it, or
	// itself, that is known to be on another peer.
	Resource item.ResourceID `cbor:"3,keyasint,omitzero"`
	Version  item.ID         `cbor:"4,keyasint,omitzero"`
	Anchor   item.ID         `cbor:"5,keyasint,omitzero"`
	Sum      sum             `cbor:"6,keyasint,omitzero"`
	Stamp    stamp           `cbor:"7,keyasint,omitzero"`
	// File and Dir identify the file and its directory.
	File fileID `cbor:"8,keyasint,omitzero"`
	Dir  fileID `cbor:"9,keyasint,omitzero"`
	// Generation is the marker's, from when the file had this name and content.
	Generation uint64 `cbor:"10,keyasint,omitzero"`
	// Fresh means that the stamp may have survived a change.
	Fresh bool `cbor:"11,keyasint,omitzero"`
	// Doubted means that the file's absence is no deletion, and that content
	// which any version has had is no edit.
	Doubted bool `cbor:"12,keyasint,omitzero"`
	// Behind means that the file may be from before Version, or after it, so other content is no edit of that.
	Behind bool `cbor:"13,keyasint,omitzero"`
	// Moved means that the file has been renamed to Name, and its document not yet.
	Moved bool `cbor:"14,keyasint,omitzero"`
	// Cut is the content of a save that a full disk cut short.
	Cut sum `cbor:"15,keyasint,omitzero"`
	// From is the scope that a held or departed file came from, if not the folder's.
	From vault.Scope `cbor:"16,keyasint,omitzero"`
	// Hold is set for a held file, and for a departed one that had gone back to an earlier version.
	Hold *hold `cbor:"17,keyasint,omitzero"`
	// Head is a hash of the start of a long file.
	Head uint64 `cbor:"19,keyasint,omitzero"`
	// Placing and Sending are the content of a download or an upload that was about to happen.
	Placing sum `cbor:"20,keyasint,omitzero"`
	Sending sum `cbor:"21,keyasint,omitzero"`
	// Lengths is set in a record of the kind earlier. The latest comes first. Releases up to 0.5.0 set Hashes instead.
	Lengths *[]length `cbor:"26,keyasint,omitzero"`
	Hashes  *[]length `cbor:"22,keyasint,omitzero"`
	// Saved means that the user wrote the file last. Given is then the version that the folder last put there, or zero.
	Saved bool    `cbor:"27,keyasint,omitzero"`
	Given item.ID `cbor:"28,keyasint,omitzero"`
	// Erasures is how many its document had had when the user last saved the file, or first got it.
	Erasures int `cbor:"29,keyasint,omitzero"`
	// Asked is a question that waits for the user, about the file's absence or about what it undid.
	Asked string `cbor:"30,keyasint,omitzero"`
	// Undid is set if the file went back to an earlier version, and has not been written since.
	Undid *undone `cbor:"23,keyasint,omitzero"`
	// Renaming is the name that the file was about to be given.
	Renaming string `cbor:"24,keyasint,omitzero"`
	// Arrival is set in a record of that kind.
	Arrival *arrival `cbor:"25,keyasint,omitzero"`
	// Outlines is set in a record of the kind outlined.
	Outlines *outlines `cbor:"31,keyasint,omitzero"`
	// Doubts are those of the upload that the user last saved, so they have been answered for.
	Doubts uint64 `cbor:"32,keyasint,omitzero"`
	// Unread is the [upload.unreadSum] for which the user has allowed the file.
	Unread uint64 `cbor:"33,keyasint,omitzero"`
	// Dropped is a version that a save took someone else's new words out of, until the user has answered for that.
	Dropped item.ID `cbor:"34,keyasint,omitzero"`
	// Outdated means that the index has been put back, so the file may have been other versions since.
	Outdated bool `cbor:"35,keyasint,omitzero"`
	// Succession is set in the records of a vanished file and of a successor.
	Succession *succession `cbor:"36,keyasint,omitzero"`
	// FormerErasures is like Erasures, for the places that its document has moved from.
	FormerErasures int `cbor:"38,keyasint,omitzero"`
	// DraggedFrom are the documents of other folders whose file this was, the latest first.
	DraggedFrom *[]vault.Doc `cbor:"40,keyasint,omitzero"`
	// ExcerptOf is a version of a shared document, if another file with little of that has taken its place.
	ExcerptOf item.ID `cbor:"39,keyasint,omitzero"`
	// Held is set if the file was held when it was last read.
	Held *heldFile `cbor:"37,keyasint,omitzero"`
	// Void marks an entry of the log that cancels the one before it.
	Void bool `cbor:"18,keyasint,omitzero"`
}

type kind uint8

const (
	// tracked is a synced file.
	tracked kind = iota
	// held is a file that waits for the user's consent.
	held
	// departed is a file that has gone from here, and may turn up again or in another folder.
	departed
	// earlier is the lengths that a document's file has had. It has no name, and outlasts an erasure.
	earlier
	// adding is a new file that is about to be sent, with the ID that its document will have.
	adding
	// leaving is a file that has gone, perhaps to another folder, and whose document is yet to end.
	leaving
	// arrived is a document of another folder, whose file has come here. It has no name.
	arrived
	// outlined is the outlines of a document's former files. It has no name, and outlasts an erasure.
	outlined
	// vanished is the document of a file that had just left some folder when a new one came here, and successor is the new one's. They have no names.
	vanished
	successor
	kinds
)

func (r *record) unsaved() bool { return r.Kind == tracked && r.Anchor != r.Version }

// firstRecord is a record as the first releases stored it.
type firstRecord struct {
	_               struct{} `cbor:",toarray"`
	Kind            kind
	Name            string
	Resource        item.ResourceID
	Version, Anchor item.ID
	Sum             sum
	Stamp           stamp
	Fresh, Doubted  bool
	From            vault.Scope
	Void            bool
}

func decodeRecord(entry []byte) (*record, error) {
	r := new(record)
	if err := codec.Unmarshal(entry, r); err != nil {
		var old firstRecord
		if codec.Unmarshal(entry, &old) != nil {
			return nil, err
		}
		// It lacks the file's ID. As a fresh one it is read once more, and then written anew.
		*r = record{
			Kind: old.Kind, Name: old.Name, Resource: old.Resource, Version: old.Version, Anchor: old.Anchor, Sum: old.Sum,
			Stamp: old.Stamp, Fresh: true, Doubted: old.Doubted, From: old.From, Void: old.Void,
		}
	}
	if r.Kind == held && r.Hold == nil {
		r.Hold = new(hold)
	} else if r.Kind >= kinds || !r.Void && (r.Kind == earlier && r.Lengths == nil && r.Hashes == nil || r.Kind == arrived && r.Arrival == nil || r.Kind == outlined && r.Outlines == nil ||
		(r.Kind == vanished || r.Kind == successor) && r.Succession == nil) {
		return nil, codec.ErrEncoding
	}
	return r, nil
}
