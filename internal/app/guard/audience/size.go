package audience

import (
	"harborline/internal/app/local/apitypes"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
)

// CheckSize refuses content that is too large for a scope's readers, so that none of it need be read.
// Content of unknown size is refused when it has been written up to the limit.
func CheckSize(to vault.Scope, size int64) error {
	if isPublic(to) && size > document.MaxPublicSize {
		return apitypes.Error(document.ErrTooLargeToFollow)
	}
	return nil
}
