package worker

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"harborline/client"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/item"
)

// openSave is a save of typing that a device has been asked for.
type openSave struct {
	Doc client.Doc
	// On is the version that was typed on, and Sum the SHA-256 of the new text.
	On  item.ID
	Sum [32]byte
	// Reported is set once the checker has been told that it is saved.
	Reported bool `json:"-"`
}

// openSaves are those of one device's saves that have not been reported. They are kept in a
// file, so that the next process can follow up those which a kill cut off.
type openSaves struct {
	// mu is held for the whole of a save or a sweep, and guards the rest.
	mu   sync.Mutex
	file string
	// list is nil until the file has been read.
	list []*openSave
}

// add comes before the request.
func (o *openSaves) add(save *openSave) error {
	if err := o.refresh(); err != nil {
		return err
	}
	o.list = append(o.list, save)
	data, err := json.Marshal(o.list)
	if err != nil {
		return err
	}
	return osfile.Replace(o.file, bytes.NewReader(data), osfile.Cached) // Like the journal, it need only outlast the process.
}

// settle follows up each of them. One that the peer has not made stays open, since a host may yet bring it back.
func (o *openSaves) settle(followUp func(*openSave) error) error {
	err := o.refresh()
	for i := 0; err == nil && i < len(o.list); i++ {
		err = followUp(o.list[i])
	}
	return err
}

func (o *openSaves) refresh() error {
	if o.list != nil {
		o.list = slices.DeleteFunc(o.list, func(save *openSave) bool { return save.Reported })
		return nil
	}
	data, err := os.ReadFile(o.file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, &o.list)
}
