package dev.slicerelay.benchmark.measure;

import dev.slicerelay.testkit.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Lag against commit time, written as a JSON time series and as an SVG plot with a logarithmic lag axis. */
public record LagPlot(String title, String timeAxisLabel, List<Series> series) {
    private static final List<String> COLORS = List.of("#0b62a4", "#d1495b", "#2e8b57");
    private static final int LEFT = 70;
    private static final int RIGHT = 780;
    private static final int TOP = 60;
    private static final int BOTTOM = 330;

    /** The lag of the transactions that committed around one time. */
    public record Point(double seconds, long lagMillis) {}

    /** One line of the plot. */
    public record Series(String label, List<Point> points) {}

    private record Axes(double firstSecond, double lastSecond, int decadeCount) {
        long toX(double seconds) {
            return Math.round(LEFT + (RIGHT - LEFT) * (seconds - firstSecond) / (lastSecond - firstSecond));
        }

        long toY(double millis) {
            return Math.round(BOTTOM - (BOTTOM - TOP) * Math.log10(Math.max(1, millis)) / decadeCount);
        }
    }

    public void writeFiles(Path directory, String name) throws IOException {
        FileTrees.writeText(directory.resolve(name + ".json"), Figures.JSON.writeValueAsString(this));
        FileTrees.writeText(directory.resolve(name + ".svg"), formatSvg());
    }

    private String formatSvg() {
        List<Point> points =
                series.stream().flatMap(line -> line.points().stream()).toList();
        Axes axes = new Axes(
                points.stream().mapToDouble(Point::seconds).reduce(0, Math::min),
                points.stream().mapToDouble(Point::seconds).reduce(1, Math::max),
                (int) Math.ceil(
                        Math.log10(points.stream().mapToDouble(Point::lagMillis).reduce(1000, Math::max))));
        StringBuilder svg = new StringBuilder("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 800 380'"
                + " font-family='sans-serif' font-size='13'>\n<rect width='800' height='380' fill='white'/>\n");
        svg.append(formatText(LEFT, 22, "font-size='16'", title));
        appendAxes(svg, axes);
        for (int index = 0; index < series.size(); index++) {
            String color = COLORS.get(index);
            svg.append(formatText(
                    LEFT + 235L * index,
                    46,
                    "fill='" + color + "'",
                    series.get(index).label()));
            svg.append(series.get(index).points().stream()
                    .map(point -> axes.toX(point.seconds()) + "," + axes.toY((double) point.lagMillis()))
                    .collect(Collectors.joining(
                            " ", "<polyline fill='none' stroke-width='1.5' stroke='" + color + "' points='", "'/>\n")));
        }
        return svg.append("</svg>\n").toString();
    }

    private void appendAxes(StringBuilder svg, Axes axes) {
        for (int decade = 0; decade <= axes.decadeCount(); decade++) {
            int millis = (int) Math.pow(10, decade);
            svg.append("<path stroke='#ddd' d='M" + LEFT + " " + axes.toY(millis) + "H" + RIGHT + "'/>\n");
            svg.append(formatText(
                    LEFT - 8,
                    axes.toY(millis) + 4,
                    "text-anchor='end'",
                    decade < 3 ? millis + " ms" : millis / 1000 + " s"));
        }
        long step = 5 * (long) Math.ceil((axes.lastSecond() - axes.firstSecond()) / 60);
        for (long tick = (long) Math.ceil(axes.firstSecond() / step); tick * step <= axes.lastSecond(); tick++) {
            long x = axes.toX((double) (tick * step));
            svg.append("<path stroke='" + (tick == 0 ? "#555" : "#ddd") + "' d='M" + x + " " + TOP + "V" + BOTTOM
                    + "'/>\n");
            svg.append(formatText(x, BOTTOM + 18, "text-anchor='middle'", Long.toString(tick * step)));
        }
        svg.append(formatText((LEFT + RIGHT) / 2, BOTTOM + 40, "text-anchor='middle'", timeAxisLabel));
    }

    private static String formatText(long x, long y, String attributes, String text) {
        return "<text x='" + x + "' y='" + y + "' " + attributes + ">" + text + "</text>\n";
    }
}
