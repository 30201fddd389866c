package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// tries is how often a request is made before its error is returned.
	tries = 4
	// answerTimeout bounds the wait for the start of each answer.
	answerTimeout = 10 * time.Second
	// stallTimeout bounds the time in which a call moves none of its object. One that does move may take any time, since many share a link.
	stallTimeout = 2 * time.Minute
)

// An s3 has its objects under a prefix of a bucket. Each is put with one request, so a crash leaves no partial upload.
type s3 struct {
	client              *minio.Client
	bucket, prefix, url string
}

// A watchdog ends a call that has stalled. Each Read and Write tells it that the call has not.
type watchdog func()

func (w watchdog) Read(b []byte) (int, error)  { w(); return len(b), nil }
func (w watchdog) Write(b []byte) (int, error) { return w.Read(b) }

// watch returns a call's context. The function end must get the call's error, and makes it name a stall.
func watch(ctx context.Context) (_ context.Context, _ watchdog, end func(*error)) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("the store has stalled for %v", stallTimeout)) })
	return ctx, func() { timer.Reset(stallTimeout) }, func(err *error) {
		if timer.Stop(); *err != nil && ctx.Err() != nil {
			*err = context.Cause(ctx)
		}
		cancel(nil)
	}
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
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = answerTimeout
	s := &s3{bucket: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}
	s.url = (&url.URL{Scheme: "s3", Host: s.bucket, Path: strings.TrimSuffix("/"+s.prefix, "/"), RawQuery: "endpoint=" + endpoint.Scheme + "://" + endpoint.Host + "&region=" + url.QueryEscape(region)}).String()
	s.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: secure, Region: region, Transport: transport, MaxRetries: tries,
	})
	return s, err
}

func (s *s3) String() string { return s.url }

func (s *s3) Put(ctx context.Context, name string, data []byte) (err error) {
	ctx, moved, end := watch(ctx)
	defer end(&err)
	// The server checks the MD5, so it stores nothing that was damaged on its way.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true, Progress: moved}
	_, err = s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

// Get tries again itself if an answer breaks off, since the library repeats only requests that got none.
func (s *s3) Get(ctx context.Context, name string) (data []byte, err error) {
	ctx, moved, end := watch(ctx)
	defer end(&err)
	for range tries {
		body, info, _, failure := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
		switch {
		case minio.ToErrorResponse(failure).Code == minio.NoSuchKey:
			return nil, ErrMissing
		case failure != nil:
			return nil, failure
		case info.Size < 0 || info.Size > MaxObject:
			return nil, errors.Join(ErrDamaged, body.Close())
		}
		data = make([]byte, info.Size)
		_, err = io.ReadFull(io.TeeReader(body, moved), data)
		if _ = body.Close(); err == nil {
			return data, nil
		}
	}
	return nil, err
}

func (s *s3) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}
		if after != "" {
			options.StartAfter = s.prefix + after
		}
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			if !yield(strings.TrimPrefix(object.Key, s.prefix), object.Err) || object.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // the library ends such a listing as if it were whole
			yield("", ctx.Err())
		}
	}
}

func (s *s3) Delete(ctx context.Context, name string) (err error) {
	ctx, _, end := watch(ctx)
	defer end(&err)
	return s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
}
