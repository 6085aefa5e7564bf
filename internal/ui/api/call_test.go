package api

import (
	"net/http"
	"testing"

	"harborline/client"
)

func TestAnOutcomeInDoubtIsNoInternalError(t *testing.T) {
	if status := statusOf(client.CodeInDoubt); status != http.StatusConflict {
		t.Errorf("its status is %d", status)
	}
}
