package dev.tidepool.server.monitor;

import dev.tidepool.metrics.Histogram;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.RequestMetrics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** Collects metrics, each named with the prefix {@code tidepool_}, and writes them as Prometheus reads them. */
public final class Exposition {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
    private static final String PREFIX = "tidepool_";
    private static final double US_PER_SECOND = 1e6;

    private final MetricSnapshots.Builder all = MetricSnapshots.builder();

    public void flag(String name, String help, boolean value) {
        gauge(name, help, value ? 1 : 0);
    }

    public void gauge(String name, String help, Number value) {
        gauge(name, help, Map.of(Labels.EMPTY, value));
    }

    public void gauge(String name, String help, Map<Labels, ? extends Number> values) {
        var gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
        values.forEach((labels, value) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build()));
        all.metricSnapshot(gauge.build());
    }

    void counter(String name, String help, long value) {
        counter(name, help, Map.of(Labels.EMPTY, value));
    }

    void counter(String name, String help, Map<Labels, Long> values) {
        var counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
        values.forEach((labels, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build()));
        all.metricSnapshot(counter.build());
    }

    void histogram(String name, String help, Histogram histogram) {
        histogram(name, help, Map.of(Labels.EMPTY, histogram));
    }

    private void histogram(String name, String help, Map<Labels, Histogram> values) {
        var bounds = new ArrayList<Double>();
        Histogram.BOUNDS_US.forEach(us -> bounds.add(us / US_PER_SECOND));
        bounds.add(Double.POSITIVE_INFINITY);
        var histogram = HistogramSnapshot.builder().name(PREFIX + name).help(help);
        values.forEach((labels, value) -> histogram.dataPoint(HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, value.counts()))
                .sum(value.sumUs() / US_PER_SECOND)
                .build()));
        all.metricSnapshot(histogram.build());
    }

    /** The HTTP and gRPC requests of a node or an agent. Only the operations that are {@code timed} get a histogram. */
    public void api(RequestMetrics requests, Predicate<String> timed) {
        var counts = new HashMap<Labels, Long>();
        requests.counts().forEach((ending, count) -> {
            Code code = ending.code();
            counts.put(
                    Labels.of(
                            "operation", ending.operation(),
                            "protocol", ending.grpc() ? "grpc" : "http",
                            "code", code == null ? "hung_up" : code.name().toLowerCase(Locale.ROOT)),
                    count);
        });
        counter("api_requests", "HTTP and gRPC requests, by how they ended.", counts);
        var durations = new HashMap<Labels, Histogram>();
        requests.durations().forEach((operation, histogram) -> {
            if (timed.test(operation)) {
                durations.put(Labels.of("operation", operation), histogram);
            }
        });
        histogram("api_request_seconds", "From an HTTP or gRPC request's head to its answer.", durations);
    }

    public byte[] text() {
        var out = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(out, all.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }
}
