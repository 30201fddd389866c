package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"corvale.example/harrowgate/internal/base/dial"
)

const (
	// tries is how often a request is made before its error is returned.
	tries = 4
	// firstPage is how many names a listing asks for at first. Most callers want only a few, and a
	// bucket with versions may have to pass over many deleted objects to fill a whole page.
	firstPage = 8
)

// An s3 has its objects under a prefix of a bucket. Each is put with one request, so a crash leaves no partial upload.
type s3 struct {
	client              *minio.Client
	bucket, prefix, url string
	quote               atomic.Pointer[string] // what probe has found
}

// openS3 uses only the address and the keys that it is given: it has no default host, and asks no metadata service.
func openS3(u *url.URL) (Store, error) {
	query := u.Query()
	for key := range query {
		if key != "endpoint" && key != "region" {
			return nil, fmt.Errorf("the backup's URL has the setting %q; it takes endpoint and region", key)
		}
	}
	if err := s3utils.CheckValidBucketName(u.Host); err != nil {
		return nil, fmt.Errorf("the backup's URL is not s3://BUCKET/PREFIX: %w", err)
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")))
	if err != nil || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("give the S3 server's address as https://HOST or http://HOST, in AWS_ENDPOINT_URL or after ?endpoint= in the backup's URL")
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("give the S3 store's keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	secure, region := endpoint.Scheme == "https", cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), s3utils.GetRegionFromURL(*endpoint), "us-east-1")
	transport, err := minio.DefaultTransport(secure) //nolint:forbidigo // its dialler is replaced below
	if err != nil {
		return nil, err
	}
	transport.DialContext = dial.Context
	transport.MaxIdleConnsPerHost = 64  // as many as a replica uses for the archive
	transport.ResponseHeaderTimeout = 0 // a watchedTransport allows for the size of the request
	s := &s3{bucket: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}
	s.url = (&url.URL{Scheme: "s3", Host: s.bucket, Path: strings.TrimSuffix("/"+s.prefix, "/"), RawQuery: "endpoint=" + endpoint.Scheme + "://" + endpoint.Host + "&region=" + url.QueryEscape(region)}).String()
	s.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: secure, Region: region, Transport: conditionalTransport{checkedTransport{watchedTransport{&renewingTransport{RoundTripper: transport, closeIdle: transport.CloseIdleConnections}}}}, MaxRetries: tries,
	})
	return s, err
}

func (s *s3) String() string { return s.url }

func (s *s3) Attach(context.Context) error { return nil }

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	// The server checks the MD5, so it stores nothing that was damaged on its way.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return markRefusal(err)
}

// markRefusal adds ErrRefused to the answers with which servers limit their load, or report a clash of two requests.
func markRefusal(err error) error {
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusConflict:
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

func (s *s3) Get(ctx context.Context, name string) ([]byte, error) {
	data, _, err := s.get(ctx, name)
	return data, err
}

// get also returns the object's ETag. If an answer breaks off, it asks for the rest: the library repeats only requests that got no answer.
func (s *s3) get(ctx context.Context, name string) (_ []byte, tag string, err error) {
	data, most := bytes.NewBuffer([]byte{}), 0
	for failures := 0; failures < tries; failures++ {
		var options minio.GetObjectOptions
		if data.Len() > 0 {
			data.Truncate(data.Len() - 1) // a range must not be empty
			options.Set("Range", fmt.Sprintf("bytes=%d-", data.Len()))
		}
		body, info, header, failure := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, options)
		if failure != nil {
			return nil, "", markMissing(failure)
		}
		if header.Get("Content-Range") == "" {
			data.Reset()
		} else if info.ETag != tag {
			data.Reset()
			err = errors.Join(errors.New("it changed while it was read"), body.Close())
			continue
		}
		if tag = info.ETag; info.Size > MaxObject {
			return nil, "", errors.Join(ErrDamaged, body.Close())
		}
		data.Grow(int(max(0, info.Size)) + bytes.MinRead) // an answer in chunks has the size -1
		_, err = data.ReadFrom(io.LimitReader(body, int64(MaxObject+1-data.Len())))
		_ = body.Close()
		switch {
		case data.Len() > MaxObject:
			return nil, "", ErrDamaged
		case err == nil:
			return data.Bytes(), tag, nil
		case data.Len() > most:
			most, failures = data.Len(), 0
		}
	}
	return nil, "", err
}

// markMissing is markRefusal for a request that names an object which should be there.
func markMissing(err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.XMLName.Local == "": // the library also gives these codes to a proxy's own answer, which says nothing of the object
	case refusal.Code == minio.NoSuchKey:
		return ErrMissing
	case refusal.Code == minio.AccessDenied:
		return fmt.Errorf("%w (%w)", ErrDenied, err)
	case refusal.Code == "InvalidObjectState":
		return ErrCold
	}
	return markRefusal(err)
}

// GetRange asks again if an answer breaks off.
func (s *s3) GetRange(ctx context.Context, name string, offset, length int) (data []byte, err error) {
	var options minio.GetObjectOptions
	options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	for range tries {
		body, _, header, failure := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, options)
		if minio.ToErrorResponse(failure).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil, nil
		} else if failure != nil {
			return nil, markMissing(failure)
		}
		if !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)) {
			return nil, errors.Join(errors.New("the S3 server does not honour Range on a GET"), body.Close())
		}
		data, err = readUpTo(body, length)
		if _ = body.Close(); err == nil {
			return data, nil
		}
	}
	return nil, err
}

// List goes on after the last name if a page fails.
func (s *s3) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, MaxKeys: firstPage}
		if after != "" {
			options.StartAfter = s.prefix + after
		}
		var err error
		for given, failures := 0, 0; failures < tries; failures++ {
			err = nil
			paging := options.MaxKeys
			for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
				if err = object.Err; err != nil {
					break
				}
				options.StartAfter, failures = object.Key, 0
				if !yield(strings.TrimPrefix(object.Key, s.prefix), nil) {
					return
				}
				if given++; given == firstPage {
					options.MaxKeys = 0
					break
				}
			}
			// The library ends a listing that is called off as if it were whole.
			if err = cmp.Or(ctx.Err(), markRefusal(err)); err == nil && options.MaxKeys == paging {
				return
			} else if errors.Is(err, ErrRefused) {
				break // the library has repeated it already
			}
		}
		yield("", fmt.Errorf("listing %s: %w", prefix, err))
	}
}

func (s *s3) Delete(ctx context.Context, name string) error {
	err := s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	if errors.Is(markMissing(err), ErrMissing) { // Amazon reports success, and Google does not
		return nil
	}
	return markRefusal(err)
}
