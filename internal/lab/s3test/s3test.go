// Package s3test runs SeaweedFS as an S3 server for a test. It listens only on loopback, and sends no telemetry.
package s3test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
)

const (
	program = "weed"

	bucket, keyID, secret = "backups", "test", "test-secret"

	identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "` + keyID + `", "secretKey": "` + secret + `"}], "actions": ["Admin"]}]}`
	patience   = 2 * time.Minute
)

// Keys is the environment that a client of any Server needs.
var Keys = map[string]string{"AWS_ACCESS_KEY_ID": keyID, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": "", "AWS_REGION": "us-east-1"}

// A Server is reached through a proxy, which can stand in for its faults.
type Server struct {
	http.Handler // passes a request to the server itself
	proxy        *httptest.Server
	stop         func()
	fault        atomic.Pointer[fault]
}

type fault struct {
	matches func(*http.Request) bool
	answer  http.Handler
}

// New starts a server until the test ends, or skips that if SeaweedFS is not installed.
func New(t testing.TB) *Server {
	t.Helper()
	slow.Skip(t)
	if _, err := exec.LookPath(program); err != nil {
		t.Skip("the S3 server SeaweedFS is not installed:", err)
	}
	s, err := Start(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// Start starts a server with one bucket, whose files are in a folder.
func Start(ctx context.Context, dir string) (*Server, error) {
	address, stop, err := launch(ctx, dir)
	if err != nil {
		return nil, err
	}
	s, forward := new(Server), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forward.ErrorLog = log.New(io.Discard, "", 0)
	forward.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	s.Handler, s.stop = forward, stop
	s.proxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f := s.fault.Load(); f != nil && f.matches(r) {
			f.answer.ServeHTTP(w, r)
		} else {
			forward.ServeHTTP(w, r)
		}
	}))
	return s, nil
}

// Close stops it.
func (s *Server) Close() {
	s.proxy.CloseClientConnections()
	s.proxy.Close()
	s.stop()
}

// launch returns the server's address once it has stored an object.
func launch(ctx context.Context, dir string) (address string, stop func(), _ error) {
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600); err != nil {
		return "", nil, err
	}
	args := strings.Fields(`server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024
		-volume.max=64 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0`)
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		free, err := local.FreeAddresses(1)
		if err != nil {
			return "", nil, err
		}
		_, port, _ := net.SplitHostPort(free[0].Peer)
		_, grpc, _ := net.SplitHostPort(free[0].Link)
		args, address = append(args, "-"+part+".port="+port, "-"+part+".port.grpc="+grpc), free[0].Peer
	}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(keyID, secret, ""), Region: Keys["AWS_REGION"], MaxRetries: 1})
	said, creating := os.Create(filepath.Join(dir, "output"))
	if err = errors.Join(err, creating); err != nil {
		return "", nil, err
	}
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, said
	if err := cmd.Start(); err != nil {
		return "", nil, errors.Join(err, said.Close())
	}
	stop = func() { _, _, _ = cmd.Process.Kill(), cmd.Wait(), said.Close() }
	for end := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // an earlier try may have made it
		if _, err = client.PutObject(ctx, bucket, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil {
			return address, stop, nil
		} else if time.Now().After(end) || ctx.Err() != nil {
			stop()
			output, _ := os.ReadFile(said.Name())
			return "", nil, fmt.Errorf("SeaweedFS stores nothing: %w\n%s", err, output[max(0, len(output)-4000):])
		}
	}
}

// URL returns that of a backup under a prefix.
func (s *Server) URL(prefix string) string {
	return (&url.URL{Scheme: "s3", Host: bucket, Path: "/" + prefix, RawQuery: "endpoint=" + s.proxy.URL}).String()
}

// Intercept has a handler answer the requests that match, in place of any earlier one. To delay a request, sleep in matches.
func (s *Server) Intercept(matches func(*http.Request) bool, answer http.HandlerFunc) {
	s.fault.Store(&fault{matches, answer})
}

// Mend undoes Intercept.
func (s *Server) Mend() { s.fault.Store(nil) }

// Refusal answers with one of S3's errors.
func Refusal(status int, code string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}
}

// ShortBody breaks off the answer to a GET after its first byte, and any other before it.
func ShortBody(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		w.Header().Set("Content-Length", "100")
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(w, "x")
		_ = http.NewResponseController(w).Flush()
	}
	panic(http.ErrAbortHandler)
}
