package gateway

import (
	"net/http"
	"strings"

	"harborline/internal/sync/item"
)

// Serving returns a gateway that has one document, at every address.
func Serving(name, version, content string) *http.Server {
	return newServer(func(item.ResourceID) *file { return &file{strings.NewReader(content), name, version} })
}
