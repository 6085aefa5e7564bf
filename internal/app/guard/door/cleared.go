package door

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Examined describes a text, and what a person is asked about it. No write takes one.
type Examined struct {
	Settled
	schema.Disclosure
	// Cleaned is set if the content is a cleaned copy, and Size is the content's.
	Cleaned bool
	Size    int64
}

// Cleared is a text that may leave by one exit. Any other value than [Door.Clear] has returned without an error has no content, and leads nowhere.
type Cleared struct {
	Examined
	exit    Exit
	version item.ID
	content io.Reader
}

var errNotCleared = errors.New("the text has not been cleared for new readers")

func (c Cleared) Read(p []byte) (int, error) {
	if c.content == nil {
		return 0, errNotCleared
	}
	return c.content.Read(p)
}

// Exit returns the one that it was cleared for.
func (c Cleared) Exit() Exit { return c.exit }

// Sum reads the content into memory. It returns its SHA-256, and a value from which it can be read again.
func (c Cleared) Sum() ([sha256.Size]byte, Cleared, error) {
	content, err := io.ReadAll(c)
	if err != nil {
		return [sha256.Size]byte{}, Cleared{}, err
	}
	c.content = bytes.NewReader(content)
	return sha256.Sum256(content), c, nil
}

// Copy is [vault.Vault.Copy], for a text that may go as it is stored.
func (d *Door) Copy(ctx context.Context, text Cleared) (copied vault.Entry, seen []item.ID, err error) {
	if text.content == nil || text.Cleaned {
		return copied, nil, errNotCleared
	}
	copied, seen, err = d.Vault.Copy(ctx, text.exit.From.Scope, text.exit.From.Resource, text.version, text.exit.To, text.exit.Path)
	if errors.Is(err, vault.ErrChanged) {
		err = ErrChanged(text.Current.Path)
	}
	return copied, seen, err
}
