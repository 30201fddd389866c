package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// askEdge makes an HTTPS call until it gets a final answer, which must have a status and some words.
func (c *cluster) askEdge(as *pki.Credential, path, body string, status int, words ...string) (answer string) {
	c.t.Helper()
	method, caller, got := http.MethodGet, c.caller(as), 0
	if body != "" {
		method = http.MethodPost
	}
	c.eventually(path+" gets a final answer", func() error {
		request, err := http.NewRequestWithContext(c.ctx(), method, c.HTTP()[0]+path, strings.NewReader(body))
		c.must(err)
		response, err := caller.http.Do(request)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(response.Body)
		if answer, got = string(text), response.StatusCode; got == http.StatusServiceUnavailable {
			err = errors.New(answer)
		}
		return errors.Join(err, response.Body.Close())
	})
	caller.http.CloseIdleConnections()
	if err := mentions(answer, words); got != status || err != nil {
		c.t.Fatalf("%s was answered %d, want %d: %s (%v)", path, got, status, answer, err)
	}
	return answer
}

func (c *cluster) storeTags(name string, tags ...uint64) {
	c.t.Helper()
	gateway := c.client(name, 1)
	for _, tag := range tags {
		_, err := gateway.PublishWrite(c.ctx(), client.Write{Topic: "meters/" + name, Payload: fmt.Append(nil, name, ":", tag), Tag: tag})
		c.must(err)
	}
	c.must(gateway.Close(c.ctx()))
}

func TestQuestionsAboutGatewaysOnTwoGroupsAndAcrossASplit(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	var names []string
	for i := range 12 {
		names = append(names, fmt.Sprint("meter", i))
		c.storeTags(names[i], 4410, 4412)
	}
	c.storeTags("plain", 0)
	list := filepath.Join(t.TempDir(), "fleet.csv")
	c.must(os.WriteFile(list, []byte("name\n"+strings.Join(names, "\n")+"\nplain\nboxed\nstolen\n"), 0o600))
	for range 2 {
		c.command(argv("credential issue --role gateway --all-topics --list " + list + " --out " + t.TempDir()))
	}
	c.command(argv("credential revoke stolen"))
	if got := c.output(argv("gateways --silent 1d")); got != "boxed\tnever\n" {
		t.Errorf("the silent gateways are %q", got)
	}

	c.splitGroup(0)
	office := c.issue("office", pki.RoleConsumer)
	for _, name := range names {
		c.storeTags(name, 4413)
		for tag, want := range map[int]string{4410: "yes", 4411: "no", 4413: "yes"} {
			c.askEdge(office, fmt.Sprint("/v1/gateways/tag?name=", name, "&tag=", tag), "", http.StatusOK, `"stored":"`+want+`"`)
		}
	}
	c.output(argv("credential inspect meter0 --tag 4411"), "No: ")
	c.storeTags("meter0", 4411)
	c.output(argv("credential inspect meter0 --tag 4411"), "Yes: ", "not always risen")

	never := `{"name":"boxed","state":"never"}`
	if got := c.output(argv("gateways --silent 1d --json --list " + list)); got != never+"\n"+`{"name":"stolen","state":"never"}`+"\n" {
		t.Errorf("after the split the silent gateways are %q", got)
	}
	body, err := json.Marshal(map[string]any{"names": append(names, "boxed")})
	c.must(err)
	c.askEdge(office, "/v1/gateways/silent?for=1d", string(body), http.StatusOK, `"gateways":[`+never+`]`)
	c.eventually("all fall silent", func() error {
		if out, err := c.tryCommand(argv("gateways --silent 1s")...); strings.Count(out, "\tsilent\t20") != 13 {
			return errors.Join(err, errors.New(out))
		}
		return nil
	})

	meter, narrow := c.issue("meter1", pki.RoleGateway), c.issue("narrow", pki.RoleConsumer, "meters/")
	c.askEdge(meter, "/v1/gateways/tag?name=meter1&tag=4412", "", http.StatusOK, `"yes"`)
	c.askEdge(meter, "/v1/gateways/tag?name=meter2&tag=4412", "", http.StatusForbidden, "only about itself")
	c.askEdge(meter, "/v1/gateways/silent?for=1h", `{"names":["meter1","meter2"]}`, http.StatusForbidden)
	c.askEdge(narrow, "/v1/gateways/tag?name=meter2&tag=4412", "", http.StatusForbidden, "every topic")
	c.askEdge(office, "/v1/gateways/tag?name=meter2&tag=0", "", http.StatusBadRequest, "tag")
	c.askEdge(office, "/v1/gateways/silent?for=soon", string(body), http.StatusBadRequest, "length of time")
}

func TestNoQuestionDeniesARecordThatARestoreHasLost(t *testing.T) {
	c := start(t, oneSmallGroup)
	c.command(argv("credential issue late --role gateway --all-topics --out " + filepath.Join(t.TempDir(), "late.pem")))
	c.storeTags("meter", 89)
	restore := c.backUp()
	c.storeTags("meter", 90)
	c.storeTags("late", 1)
	restore()
	c.storeTags("meter", 91)
	c.output(argv("credential inspect meter --tag 89"), "Yes: ")
	c.output(argv("credential inspect meter --tag 90"), "No longer known: ", "LOST")
	c.output(argv("gateways --silent 1d"), "late\tunknown")
}

func TestBothSidesOfASplitReportAConsumersLag(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	read := argv("consume meters/ --name billing --discard --timeout 1m")
	c.command(read)
	c.splitGroup(0)
	cluster, err := config.LoadCluster(c.Dir)
	c.must(err)
	awaitReadings := func(pattern string) {
		t.Helper()
		c.eventually("each primary says "+pattern, func() error {
			found := 0
			for _, replica := range cluster.AfterSplitting().Replicas {
				_, served := c.scrape(replica.Metrics, "/metrics")
				found += len(regexp.MustCompile(pattern).FindAllString(served, -1))
			}
			if found != 2 {
				return fmt.Errorf("%d replicas do", found)
			}
			return nil
		})
	}
	c.meterRound("a")
	awaitReadings(`_consumer_lag_bytes\{consumer="billing".*\} [1-9]`)
	c.command(read)
	awaitReadings(`_consumer_lag_bytes\{consumer="billing".*\} 0\n`)
	c.meterRound("b")
	c.command(argv("retention --max-age 1s"))
	awaitReadings(`_consumer_truncated\{consumer="billing".*\} 1\n`)
}

func TestADiscardMarksOnlyTheConsumersThatItStops(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	meter := c.client("meter", 1)
	read := func(prefix, name string) {
		c.command(argv("consume " + prefix + " --discard --timeout 1m --name " + name))
	}
	expectMarked := func(want string) {
		t.Helper()
		c.eventually("the marked consumers are: "+want, func() error {
			list, err := c.Admin.Consumers(c.ctx())
			for _, consumer := range list {
				if consumer.Truncated != (consumer.Name == want) {
					return fmt.Errorf("they are %+v", list)
				}
			}
			return err
		})
	}
	read("meters/", "behind")
	read("alarms/", "elsewhere")
	c.publish(meter, "alarms/1", "kept")
	c.publish(meter, "meters/1", "discarded")
	read("meters/", "current")
	c.command(argv("topics meters/ --delete --discard --timeout 1m"))
	read("meters/", "later")
	expectMarked("behind")
	c.command(argv("consumers"), "dropped records that it had not read")
	c.publish(meter, "meters/1", "new")
	read("meters/", "behind --skip-released")
	expectMarked("")
}

func TestNoGatewayIsSilentInTheTimeThatAnUnfinishedRestoreHasLost(t *testing.T) {
	c, to, list := startCalm(t, oneSmallGroup), t.TempDir(), filepath.Join(t.TempDir(), "fleet.csv")
	c.must(os.WriteFile(list, []byte("meter\n"), 0o600))
	ask := func(c *cluster, span time.Duration) (string, error) {
		return c.tryCommand("gateways", "--silent", span.String(), "--list", list)
	}
	awaitSilence := func(c *cluster, span time.Duration) {
		c.eventually("the gateway is silent", func() error {
			out, err := ask(c, span)
			return errors.Join(err, mentions(out, []string{"meter\tsilent"}))
		})
	}
	c.storeTags("meter", 1)
	c.command(argv("backup --timeout 50s --to " + to))
	copied := time.Now()
	c.storeTags("meter", 2)
	awaitSilence(c, 5*time.Second)
	lost := time.Now()
	c.storeTags("meter", 3)

	next := c.restoreFrom(to)
	next.eventually("a question is about a time between the copy and the last write", func() error {
		span := (time.Since(copied) - 2*time.Second).Truncate(time.Second)
		out, err := ask(next, span)
		if err != nil || time.Since(lost) >= span {
			return errors.Join(err, errors.New("it took too long"))
		}
		next.must(mentions(out, []string{"meter\tunknown"}))
		return nil
	})
	awaitSilence(next, time.Second) // the lost time has an end
}
