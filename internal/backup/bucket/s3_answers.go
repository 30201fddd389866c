package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"mime"
	"net/http"
	"sync/atomic"
	"time"
)

// maxListing bounds one page of a listing. A thousand of the longest names that S3 allows take about 4 MiB.
const maxListing = 16 << 20

var errNotTheStore = errors.New("the answer is not an S3 server's, so a proxy or a balancer may have sent the request elsewhere")

// A checkedTransport fails the answers that report success and cannot be the store's. The library
// takes any well-formed document for a listing, so a web page would pass for a prefix without objects.
type checkedTransport struct{ http.RoundTripper }

func (t checkedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(r)
	if err != nil || response.StatusCode/100 != 2 {
		return response, err
	}
	if kind, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")); kind == "text/html" {
		return nil, errors.Join(errNotTheStore, response.Body.Close())
	} else if !r.URL.Query().Has("list-type") {
		return response, nil
	}
	page, err := io.ReadAll(io.LimitReader(response.Body, maxListing))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	var listing struct {
		XMLName xml.Name `xml:"ListBucketResult"`
	}
	if xml.Unmarshal(page, &listing) != nil {
		return nil, errNotTheStore
	}
	response.Body = io.NopCloser(bytes.NewReader(page))
	return response, nil
}

// renewPause is the least time between two renewals of a store's connections.
const renewPause = time.Second

// A renewingTransport drops its connections after a server's error. A name is looked up only for a new connection, so
// a front end that keeps its connections open and fails every request would otherwise hide the address that has replaced it.
type renewingTransport struct {
	http.RoundTripper
	closeIdle func()
	renewed   atomic.Pointer[time.Time]
}

func (t *renewingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(r)
	if last := t.renewed.Load(); err == nil && response.StatusCode >= http.StatusInternalServerError && (last == nil || time.Since(*last) >= renewPause) {
		t.renewed.Store(new(time.Now()))
		response.Body = watchedBody{watchedReader{response.Body, func(int) {}}, t.closeIdle} // once this one is idle too
	}
	return response, err
}
