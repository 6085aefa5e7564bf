package web

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"harborline/client"
	"harborline/internal/ui/apijson"
)

// call makes a handler of an operation that takes JSON and answers JSON.
func call[In, Out any](op func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequest))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&in); err != nil {
			fail(w, client.Errorf(client.CodeInvalid, "the request is malformed: %v", err).WithHint("reload the page"))
			return
		}
		out, err := op(r.Context(), in)
		reply(w, out, err)
	}
}

// command is [call] for an operation with nothing to report.
func command[In any](op func(context.Context, In) error) http.HandlerFunc {
	return call(func(ctx context.Context, in In) (client.Done, error) { return client.Done{}, op(ctx, in) })
}

func reply(w http.ResponseWriter, out any, err error) {
	if err != nil {
		fail(w, err)
		return
	}
	send(w, http.StatusOK, out)
}

// fail sends an error. The pages branch on its code, so the status is coarse.
func fail(w http.ResponseWriter, err error) {
	known, ok := errors.AsType[*client.Error](err)
	if !ok {
		known = client.Errorf(client.CodeUnavailable, "the peer did not answer: %v", err)
	}
	status := http.StatusBadRequest
	switch known.Code {
	case codeUnauthorized:
		status = http.StatusUnauthorized
	case client.CodeForbidden:
		status = http.StatusForbidden
	case client.CodeUnavailable, client.CodeNotRunning, client.CodeInternal:
		status = http.StatusServiceUnavailable
	}
	send(w, status, client.Failure{Error: known})
}

func send(w http.ResponseWriter, status int, out any) {
	text, err := apijson.Marshal(out)
	if err != nil {
		fail(w, client.Errorf(client.CodeInternal, "the answer could not be written: %v", err))
		return
	}
	w.Header().Set("Content-Type", client.ContentJSON)
	w.WriteHeader(status)
	_, _ = w.Write(text) // fails only if the browser has gone
}
