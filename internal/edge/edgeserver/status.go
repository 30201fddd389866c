package edgeserver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/datagramdoor"
	"corvale.example/harrowgate/internal/edge/kafkadoor"
	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/edge/signing"
	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/telemetry"
	"corvale.example/harrowgate/internal/proto/mqtt"
)

// Status is the answer to GET /v1/admin/status.
type Status struct {
	Name     string `json:"name"`
	Ready    bool   `json:"ready"`
	NotReady string `json:"not_ready,omitempty"` // why

	Listen config.EdgeAddresses `json:"listen,omitzero"` // from its node.toml

	CertificateExpires time.Time `json:"certificate_expires,omitzero"`

	edge.Stats
	accept.Counts
	Reading   reads.Stats         `json:"reading"`
	Datagrams datagramdoor.Status `json:"datagrams"`
	upload.Usage
	Refusals        map[refusals.Door]uint64 `json:"refusals"`
	MQTTConnections int                      `json:"mqtt_connections"`
	MQTTRefusals    map[string]uint64        `json:"mqtt_refusals"` // by reason
	MQTTMissed      map[string]uint64        `json:"mqtt_missed"`   // likewise
	Kafka           kafkadoor.Stats          `json:"kafka"`
	Signer          signing.Status           `json:"signer"`

	Groups []GroupStatus `json:"groups,omitempty"` // if there are several
	admin.Whereabouts
}

// status describes the edge. Of several groups it gives the sums, and is ready if any is, since
// otherwise a load balancer would drop every edge when one group stops.
func (s *server) status() Status {
	status := Status{Name: s.config.Credential.Name, Listen: s.config.Listen, Counts: s.acceptor.Counts(), Usage: s.hub.Uploads.Usage()}
	status.CertificateExpires, status.Signer = s.config.Credential.Current().Expires, s.desk.Status()
	status.Whereabouts = s.whereabouts()
	status.Refusals, status.MQTTMissed = s.hub.Refusals.Counts(), s.mqtt.Misses()
	status.MQTTConnections, status.MQTTRefusals, status.Kafka = s.mqtt.Connections(), s.mqtt.Refusals(), s.kafka.Stats()
	for index := range s.live.Now().Set {
		status.add(index, s.groupStatus(index))
	}
	if len(status.Groups) == 1 {
		status.Groups = nil
	}
	return status
}

func (s *server) serveMetrics(ctx context.Context) error {
	return telemetry.Serve(ctx, s.config.Listen.Metrics, s.config.Credential, s.hub.Log, telemetry.Source[Status]{
		Read:    func(context.Context) (Status, error) { return s.status(), nil },
		Metrics: metrics,
		Ready: func(status Status) error {
			if !status.Ready {
				return errors.New(status.NotReady)
			}
			return nil
		},
	}, prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { out <- answerTimes(s.status().AnswerTimes) }))
}

var answerTimesDesc = prometheus.NewDesc(telemetry.Prefix+"edge_answer_seconds",
	"Time from a request's batch being begun to the primary's answer.", nil, nil)

func answerTimes(h uplink.Histogram) prometheus.Metric {
	buckets, total := make(map[float64]uint64), uint64(0)
	for i, count := range h.Counts {
		total += count
		buckets[h.Bound(i).Seconds()] = total
	}
	return prometheus.MustNewConstHistogram(answerTimesDesc, h.Count, h.Seconds, buckets)
}

func refusalMetrics(counts map[refusals.Door]uint64) (metrics []telemetry.Metric) {
	for _, door := range refusals.Doors {
		m := telemetry.Counter("edge_refusals_total", `Requests and connections refused for good. "credential inspect" shows a credential's.`, counts[door])
		m.Labels = map[string]string{"door": string(door)}
		metrics = append(metrics, m)
	}
	return metrics
}

func mqttMetrics(refused, missed map[string]uint64) (metrics []telemetry.Metric) {
	for _, reason := range mqttconn.MissNames {
		m := telemetry.Counter("edge_mqtt_missed_total", "Times that an MQTT subscriber was not sent records, or not told that one had expired.", missed[reason])
		m.Labels = map[string]string{"reason": reason}
		metrics = append(metrics, m)
	}
	for _, reason := range mqtt.RefusalNames {
		m := telemetry.Counter("edge_mqtt_refusals_total", "MQTT messages and subscriptions refused, and connections refused or closed.", refused[reason])
		m.Labels = map[string]string{"reason": reason}
		metrics = append(metrics, m)
	}
	return metrics
}

func metrics(s Status) []telemetry.Metric {
	return append(slices.Concat(groupMetrics(s.Groups), refusalMetrics(s.Refusals), mqttMetrics(s.MQTTRefusals, s.MQTTMissed)), []telemetry.Metric{
		telemetry.Flag("edge_ready", "Whether the edge hears from a primary.", s.Ready),
		telemetry.Gauge("edge_view", "The view of the primary that the edge follows.", s.View),
		telemetry.Gauge("edge_links", "Replicas that the edge hears from.", s.Links),
		telemetry.Gauge("edge_connections", "Open client sockets, unfinished handshakes included.", s.Sockets),
		telemetry.Gauge("edge_mqtt_connections", "Those of the connections that speak MQTT.", s.MQTTConnections),
		telemetry.Gauge("edge_kafka_connections", "Those of the connections that are Kafka clients'.", s.Kafka.Connections),
		telemetry.Counter("edge_kafka_records_total", "Records given to Kafka clients.", s.Kafka.Records),
		telemetry.Counter("edge_kafka_refused_commits_total", "Kafka offsets that were not committed, since they passed records that nobody had fetched.", s.Kafka.RefusedCommits),
		telemetry.Counter("edge_kafka_losses_total", "Errors given to Kafka clients because records after their offsets were gone, or the offsets were of a lost history.", s.Kafka.Losses),
		telemetry.Gauge("edge_connections_limit", "Most client sockets that the edge accepts.", s.MaxSockets),
		telemetry.Gauge("edge_handshakes", "Unfinished TLS handshakes.", s.Handshakes),
		telemetry.Gauge("edge_pending_bytes", "Requests that await the primary's answer.", s.PendingBytes),
		telemetry.Gauge("edge_backlog_bytes", "Pending requests that wait for their share of the grant.", s.BacklogBytes),
		telemetry.Gauge("edge_backlogs", "Credentials with such requests.", s.Backlogs),
		telemetry.Gauge("edge_bulk_window_bytes", "The primary's grant: how much may be on its way to the log at once.", s.Grant),
		telemetry.Gauge("edge_upload_bytes", "Room taken by large requests that are still arriving.", s.UploadBytes),
		telemetry.Gauge("edge_waiting_bytes", "Early arrivals and queued registrations.", s.WaitingBytes),
		telemetry.Gauge("edge_waiting_registrations", "Registrations that wait for a slot.", s.Waiting),
		telemetry.Gauge("edge_longest_wait_seconds", "How long the front of the queue has waited.", float64(s.LongestWaitMillis)/1000),
		telemetry.Gauge("edge_credits", "New registrations that the edge may have in flight.", s.Credits),
		telemetry.Counter("edge_requests_total", "Submits, closes and positions received.", s.Requests),
		telemetry.Counter("edge_writes_applied_total", "Writes acknowledged as applied.", s.Applied),
		telemetry.Counter("edge_writes_logged_total", "Writes passed to the primary and answered. Far more than were applied is waste.", s.Logged),
		telemetry.Counter("edge_reads_total", "Reads permitted.", s.Reads),
		telemetry.Gauge("edge_readers", "Reads that await an answer, listeners included.", s.Reading.Readers),
		telemetry.Gauge("edge_lines", "TCP connections of listeners, which carry datagrams.", s.Datagrams.Lines),
		telemetry.Gauge("edge_leads", "Listeners whose wake-up may be the command itself.", s.Reading.Leads),
		telemetry.Counter("edge_commands_brought_total", "Commands that were sent as wake-ups.", s.Reading.Brought),
		telemetry.Gauge("edge_wake_ups_waiting", "Gateways that have a command, and wait for their turn to be woken.", s.Reading.Unwoken),
		telemetry.Gauge("edge_wake_rate", "How many gateways the edge would wake in a second.", s.Reading.WakeRate),
		telemetry.Gauge("edge_watched_prefixes", "Prefixes for which the edge follows the end of the log.", s.Reading.Watched),
		telemetry.Gauge("edge_read_bytes", "Memory for scans, and for answers that readers have yet to take.", s.Reading.HeldBytes),
		telemetry.Counter("edge_scans_total", "Reads sent to a replica for readers that were behind.", s.Reading.Scans),
		telemetry.Counter("edge_feed_bytes_total", "Records received by following the end of the log.", s.Reading.FeedBytes),
		telemetry.Counter("edge_barriers_total", "Barriers sent to the primary to show that readers have caught up.", s.Reading.Barriers),
		telemetry.Counter("edge_readers_dropped_total", "Answers taken back from slow readers while others needed the memory. Most close a connection.", s.Reading.Dropped),
		telemetry.Counter("edge_batches_total", "Batches sent to a primary.", s.Batches),
		telemetry.Counter("edge_batches_copied_total", "Batches of which backups were sent copies.", s.Copied),
		telemetry.Counter("edge_batches_resubmitted_total", "Batches left unanswered by a lost primary or link.", s.Resubmitted),
		telemetry.Counter("edge_retries_dropped_total", "Retries of requests that were still in flight.", s.RetriesDropped),
		telemetry.Counter("edge_early_arrivals_total", "Requests held for an earlier one.", s.Held),
		telemetry.Counter("edge_registrations_queued_total", "Registrations that had to wait for a slot.", s.Queued),
		telemetry.Counter("edge_registrations_contested_total", "Registrations refused because the credential's own session was in use.", s.Contested),
		telemetry.Counter("edge_overloaded_total", "Requests told to retry later for lack of memory, or again for a full disk.", s.Overloaded),
		telemetry.Counter("edge_ignored_total", "Requests by datagram that got no reply, because the network interface was full or the edge lagged behind the others.", s.Ignored),
		telemetry.Gauge("edge_reply_limit", "Replies a second that the network interface has been found to carry, or 0 while it has not been full.", s.Datagrams.ReplyLimit),
		telemetry.Counter("edge_put_off_total", "Requests with commands told to retry later, because their gateways could not be woken as fast.", s.PutOff),
		telemetry.Counter("edge_throttled_total", "Requests told to retry later because their credential is throttled.", s.Throttled),
		telemetry.Counter("edge_bad_frames_total", "Connections closed for a malformed or forbidden frame.", s.BadFrames),
		telemetry.Counter("edge_connections_reaped_total", "Silent or surplus connections closed.", s.Reaped),
		telemetry.Counter("edge_connections_dismissed_total", "Connections closed so that their clients try an edge with a better path to the primary.", s.Dismissed),
		telemetry.Counter("edge_connections_refused_total", "Sockets refused at the limit.", s.RefusedSockets),
		telemetry.Counter("edge_connections_displaced_total", "Sockets closed at the limit because their credential or address held the most.", s.DisplacedSockets),
		telemetry.Counter("edge_uploads_refused_total", "Large requests refused or cut off while arriving, for lack of memory.", s.RefusedUploads),
		telemetry.Flag("edge_datagrams_ready", "Whether the edge has its UDP port and ticket keys.", s.Datagrams.Listening && s.Datagrams.Keys > 0),
		telemetry.Counter("edge_datagrams_total", "Datagrams received.", s.Datagrams.Received),
		telemetry.Counter("edge_datagrams_forged_total", "Datagrams that no holder of a ticket sealed.", s.Datagrams.Forged),
		telemetry.Counter("edge_datagrams_dead_ticket_total", "Datagrams whose ticket has ended, or has an unknown key.", s.Datagrams.DeadTickets),
		telemetry.Counter("edge_datagram_writes_assembled_total", "Requests that came in several datagrams.", s.Datagrams.Assembled),
		telemetry.Counter("edge_datagram_writes_unfinished_total", "Such requests that were dropped for lack of a piece.", s.Datagrams.Unfinished),
		telemetry.Counter("edge_datagrams_stale_total", "Datagrams with the wrong time, or meant for another edge.", s.Datagrams.Stale),
		telemetry.Counter("edge_datagrams_duplicate_total", "Copies of datagrams that were already taken.", s.Datagrams.Duplicates),
		telemetry.Counter("edge_datagrams_held_total", "Times that a gateway was told that its datagram awaits the primary.", s.Datagrams.Held),
		telemetry.Flag("edge_signer_linked", "Whether a signer fetches this edge's requests for certificates.", s.Signer.Linked),
		telemetry.Gauge("edge_certificates_ending", "Gateways and consumers of the whole cluster with under a tenth of their certificate's life left, as the signer last counted.", s.Signer.Ending),
		telemetry.Gauge("edge_authority_expiry_timestamp_seconds", "When the oldest trusted authority expires, or 0 until a signer has said.", s.Signer.AuthorityEnds),
		telemetry.Counter("edge_certificates_signed_total", "Renewals and enrolments granted.", s.Signer.Signed),
		telemetry.Counter("edge_certificates_refused_total", "Renewals and enrolments refused.", s.Signer.Refused),
		telemetry.Counter("edge_certificates_deferred_total", "Renewals and enrolments told to try again, for lack of a signer.", s.Signer.Deferred),
		telemetry.Counter("edge_tickets_total", "Tickets issued.", s.Datagrams.Tickets),
		telemetry.Counter("edge_handshakes_full_total", "Full TLS handshakes.", s.FullHandshakes),
		telemetry.Counter("edge_handshakes_resumed_total", "Resumed TLS handshakes.", s.ResumedHandshakes),
		telemetry.Counter("edge_handshakes_failed_total", "TLS handshakes that failed, stalled ones included.", s.FailedHandshakes),
	}...)
}

func (s *server) whereabouts() (w admin.Whereabouts) {
	w.Lineups, w.Moves = s.lineups()
	if m := s.live.Now().Map; m.Version() > 0 {
		w.Splits, _ = config.GroupMapOf(m) // the edge has read it before
	}
	for _, group := range s.links() {
		w.Histories = append(w.Histories, group.History())
	}
	w.Salvaged, _ = s.salvaged.Encode()
	return w
}

func (s *server) lineups() (texts map[int]string, moves map[int][]config.Residence) {
	texts, moves = map[int]string{}, map[int][]config.Residence{}
	for index, g := range s.live.Now().Set {
		if made := s.links()[index].Moves(); made != nil {
			moves[index] = made
		}
		g.Hub.Lock()
		if text := g.Hub.Core.Uplink.Lineups().Current.Addresses; text != "" {
			texts[index] = text
		}
		g.Hub.Unlock()
	}
	return texts, moves
}
