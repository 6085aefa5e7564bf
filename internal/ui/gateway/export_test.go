package gateway

import (
	"context"
	"net/http"
	"strings"

	"harborline/internal/sync/item"
)

// Serving returns a gateway that has one document, at every address.
func Serving(name, version, content string) *http.Server {
	return newServer(func(context.Context, item.ResourceID) (*File, error) {
		return &File{strings.NewReader(content), name, version}, nil
	})
}
