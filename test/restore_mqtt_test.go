package test

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

// An mqttOffice is a stock client with a persistent subscription, in a cluster of two groups.
type mqttOffice struct {
	*cluster
	pem string
}

const officeFilter = "m/+/kwh"

func startWithMQTTOffice(t *testing.T) mqttOffice {
	if _, err := exec.LookPath("mosquitto_sub"); err != nil {
		t.Skip("it needs mosquitto_sub")
	}
	c := startTwoGroups(t)
	_, pem := c.issueByCommand("office --role consumer --topics m/")
	return mqttOffice{c, pem}
}

func (c mqttOffice) subscribe(flags string) string {
	c.t.Helper()
	host, port, _ := net.SplitHostPort(c.Config.MQTTAddresses()[0])
	args := mosquitto("mosquitto_sub", argv("-q 1 -i office -c -t "+officeFilter+" "+flags)...)(host, port, c.pem, "311")
	out, err := exec.CommandContext(c.ctx(), args[0], args[1:]...).Output()
	c.must(err)
	return strings.TrimSpace(string(out))
}

// checkHolds requires each group to have one position, with the subscription's filter.
func (c mqttOffice) checkHolds() error {
	for group, client := range c.Groups {
		if positions, err := client.Consumers(c.ctx()); err != nil || len(positions) != 1 || positions[0].Filter != officeFilter {
			return fmt.Errorf("group %d has %+v: %w", group, positions, err)
		}
	}
	return nil
}

// readOne has a gateway of the second group write a record, and the office read it.
func (c mqttOffice) readOne() {
	record := c.publish(c.client(inGroup("early", 1), 1), "m/1/kwh", "read")
	c.subscribe("-C 1")
	c.eventually("the office has acknowledged a record", func() error {
		if positions, err := c.Groups[1].Consumers(c.ctx()); err != nil || len(positions) != 1 || positions[0].Position < record.Commit {
			return fmt.Errorf("its group has %+v: %w", positions, err)
		}
		return nil
	})
}

func TestARestoreOfSeveralGroupsIsFinishedWithAnMQTTConsumer(t *testing.T) {
	c := startWithMQTTOffice(t)
	c.readOne()
	store := t.TempDir()
	c.command([]string{"backup", "--to", store})
	c.cluster = c.restoreFrom(store)
	if printed := c.command(argv("restore finish --timeout 50s")); strings.Contains(printed, "mqtt-") {
		t.Errorf("the restored logs lacked nothing, and the finish printed:\n%s", printed)
	}
	c.must(c.checkHolds())
}

func TestAnMQTTConsumerThatIsNewerThanASalvagedGroupKeepsItsRecords(t *testing.T) {
	for group := range 2 {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			c := startWithMQTTOffice(t)
			restore := c.backUpGroup(group, c.forgetNames)
			c.readOne()
			c.must(local.Each(c.Group(1-group), (*local.Replica).Stop)) // so only the finish can learn of the subscription
			restore()
			c.must(local.Each(c.Group(1-group), (*local.Replica).Start))
			c.ready()
			c.publish(c.client(inGroup("late", 1), 1), "m/1/kwh", "unread")
			c.throughout(5*time.Second, func() error { // two of the edges' searches for ended subscriptions
				if positions, err := c.Groups[1-group].Consumers(c.ctx()); err != nil || len(positions) != 1 {
					return fmt.Errorf("the healthy group has %+v: %w", positions, err)
				}
				return nil
			})
			c.command(argv("restore finish --timeout 50s"), officeFilter)
			c.throughout(5*time.Second, c.checkHolds)
			if got := c.subscribe("-C 1"); got != "unread" {
				t.Errorf("the office goes on with %q", got)
			}
		})
	}
}
