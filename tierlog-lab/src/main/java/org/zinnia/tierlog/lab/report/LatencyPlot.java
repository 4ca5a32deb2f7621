package org.zinnia.tierlog.lab.report;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An SVG plot of p50 and p99, with linear axes that start at 0. */
final class LatencyPlot {
  private static final int WIDTH = 760;
  private static final int HEIGHT = 360;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 30;
  private static final int TOP = 50;
  private static final int BOTTOM = HEIGHT - 50;
  private static final int MAX_TICK_COUNT = 8;
  private static final int LINE_HEIGHT = 14;
  private static final int MAX_LABEL_ROWS = 4;

  /** A null latency is infinite. It is drawn as a cross at the top edge. */
  record Point(double x, @Nullable Double p50Ms, @Nullable Double p99Ms) {}

  /** A shaded range of the x axis. */
  record Band(double start, double end, String label) {}

  /** Ends at a multiple of a step that is 1, 2 or 5 times a power of ten. */
  private record Axis(long step, long max) {
    static Axis createCovering(double value) {
      for (long power = 1; ; power *= 10) {
        for (long step : new long[] {power, 2 * power, 5 * power}) {
          if (value <= (double) step * MAX_TICK_COUNT) {
            return new Axis(step, step * Math.max(1, (long) Math.ceil(value / step)));
          }
        }
      }
    }
  }

  private final List<Point> points;
  private final Axis xAxis;
  private final Axis yAxis;
  private final Markup svg = new Markup("svg");

  private LatencyPlot(List<Point> points) {
    this.points = points.stream().sorted(Comparator.comparingDouble(Point::x)).toList();
    xAxis = Axis.createCovering(points.stream().mapToDouble(Point::x).max().orElse(0));
    yAxis =
        Axis.createCovering(
            points.stream()
                .flatMap(point -> Stream.of(point.p50Ms(), point.p99Ms()))
                .mapToDouble(latencyMs -> Objects.requireNonNullElse(latencyMs, 0.0))
                .max()
                .orElse(0));
  }

  static Markup drawPlot(String title, String xLabel, List<Point> points, List<Band> bands) {
    LatencyPlot plot = new LatencyPlot(points);
    plot.drawFrame(title, xLabel);
    for (int index = 0; index < bands.size(); index++) {
      plot.drawBand(bands.get(index), index % MAX_LABEL_ROWS);
    }
    plot.drawSeries("p50", "#0072b2", RIGHT - 60, Point::p50Ms);
    plot.drawSeries("p99", "#d55e00", RIGHT - 25, Point::p99Ms);
    return plot.svg;
  }

  private void drawFrame(String title, String xLabel) {
    svg.setAttribute("xmlns", "http://www.w3.org/2000/svg")
        .setAttribute("width", WIDTH)
        .setAttribute("height", HEIGHT)
        .setAttribute("font-family", "sans-serif")
        .setAttribute("font-size", 12);
    drawRectangle(0, 0, WIDTH, HEIGHT).setAttribute("fill", "white");
    drawText(LEFT, 20, "start", title).setAttribute("font-weight", "bold");
    drawText(LEFT, TOP - 10, "middle", "latency, ms");
    drawText((LEFT + RIGHT) / 2.0, HEIGHT - 12, "middle", xLabel);
    for (long tick = 0; tick <= xAxis.max(); tick += xAxis.step()) {
      drawRectangle(scaleX((double) tick), TOP, 1, BOTTOM - TOP).setAttribute("fill", "#ddd");
      drawText(
          scaleX((double) tick), BOTTOM + 18, "middle", String.format(Locale.ROOT, "%,d", tick));
    }
    for (long tick = 0; tick <= yAxis.max(); tick += yAxis.step()) {
      drawRectangle(LEFT, scaleY((double) tick), RIGHT - LEFT, 1).setAttribute("fill", "#ddd");
      drawText(LEFT - 8, scaleY((double) tick) + 4, "end", String.format(Locale.ROOT, "%,d", tick));
    }
  }

  private void drawBand(Band band, int labelRow) {
    double left = scaleX(band.start());
    drawRectangle(left, TOP, Math.max(2, scaleX(band.end()) - left), BOTTOM - TOP)
        .setAttribute("opacity", "0.08");
    boolean isInLeftHalf = left < (LEFT + RIGHT) / 2.0;
    drawText(
        left, TOP + LINE_HEIGHT * (labelRow + 1), isInLeftHalf ? "start" : "end", band.label());
  }

  private void drawSeries(
      String name, String color, int legendX, Function<Point, @Nullable Double> getLatencyMs) {
    drawText(legendX, 20, "start", name).setAttribute("fill", color);
    StringBuilder path = new StringBuilder();
    char command = 'M';
    for (Point point : points) {
      Double latencyMs = getLatencyMs.apply(point);
      double x = scaleX(point.x());
      if (latencyMs == null) {
        drawText(x, TOP + 4, "middle", "×").setAttribute("fill", color);
        command = 'M';
      } else {
        double y = scaleY(latencyMs);
        path.append(String.format(Locale.ROOT, "%c%.1f %.1f", command, x, y));
        drawRectangle(x - 2, y - 2, 4, 4).setAttribute("fill", color);
        command = 'L';
      }
    }
    svg.addChild("path")
        .setAttribute("id", name)
        .setAttribute("d", path.toString())
        .setAttribute("fill", "none")
        .setAttribute("stroke", color);
  }

  private Markup drawRectangle(double x, double y, double width, double height) {
    return svg.addChild("rect")
        .setAttribute("x", x)
        .setAttribute("y", y)
        .setAttribute("width", width)
        .setAttribute("height", height);
  }

  private Markup drawText(double x, double y, String anchor, String text) {
    return svg.addChild("text")
        .setAttribute("x", x)
        .setAttribute("y", y)
        .setAttribute("text-anchor", anchor)
        .setText(text);
  }

  private double scaleX(double value) {
    return LEFT + (RIGHT - LEFT) * Math.clamp(value / xAxis.max(), 0, 1);
  }

  private double scaleY(double value) {
    return BOTTOM - (BOTTOM - TOP) * value / yAxis.max();
  }
}
