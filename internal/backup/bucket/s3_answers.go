package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"mime"
	"net/http"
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
