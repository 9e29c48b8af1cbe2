// Package plot draws the figures of a simulator report as SVG files.
package plot

import (
	"fmt"
	"image/color"
	"math"
	"os"
	"path/filepath"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"korvel.example/korvel/internal/sim/report"
)

const (
	figureWidth, figureHeight = 9 * vg.Inch, 4.5 * vg.Inch
	// legendMarginFactor extends the x axis so that the legend covers no data.
	legendMarginFactor = 1.3
)

// WriteFiles writes revocation_progress.svg, latency.svg and probe_latency.svg to outputDirectory
// and returns their paths. It omits a figure for which r has no data.
func WriteFiles(r *report.Report, outputDirectory string) (paths []string, err error) {
	if err := os.MkdirAll(outputDirectory, 0o750); err != nil {
		return nil, err
	}
	for _, output := range []struct {
		fileName string
		draw     func(*plot.Plot, *report.Report) error
	}{{"revocation_progress.svg", drawRevocationProgress}, {"latency.svg", drawTrafficLatency}, {"probe_latency.svg", drawProbeLatency}} {
		figure, path := plot.New(), filepath.Join(outputDirectory, output.fileName)
		figure.Add(plotter.NewGrid())
		figure.Legend.Padding = vg.Points(3)
		if err := output.draw(figure, r); err != nil {
			return paths, fmt.Errorf("drawing %s: %w", path, err)
		}
		if isEmpty(figure) {
			continue
		}
		figure.X.Min, figure.X.Max, figure.Legend.Top = 0, figure.X.Max*legendMarginFactor, true
		if err := figure.Save(figureWidth, figureHeight, path); err != nil {
			return paths, fmt.Errorf("writing %s: %w", path, err)
		}
		paths = append(paths, path)
	}
	return paths, nil
}

func isEmpty(figure *plot.Plot) bool { return math.IsInf(figure.X.Min, 0) }

func selectColor(index int) color.Color { return plotutil.DarkColors[index%len(plotutil.DarkColors)] }

// addLine adds a series, with a legend entry unless label is empty.
func addLine(figure *plot.Plot, label string, colorIndex int, points plotter.XYs) error {
	if len(points) == 0 {
		return nil
	}
	line, err := plotter.NewLine(points)
	if err != nil {
		return err
	}
	line.Color, line.Width = selectColor(colorIndex), vg.Points(1.5)
	figure.Add(line)
	if label != "" {
		figure.Legend.Add(label, line)
	}
	return nil
}

// drawRevocationProgress draws one line for each revocation, in one colour for each block.
func drawRevocationProgress(figure *plot.Plot, r *report.Report) error {
	figure.Title.Text = "Revocation progress: " + r.Workload
	figure.X.Label.Text, figure.Y.Label.Text = "Time since the report (s)", "Groups finished (%)"
	isLabelled := map[int]bool{}
	for _, revocation := range r.Revocations {
		points := plotter.XYs{{}}
		for _, progress := range revocation.Progress {
			total := max(1, progress.FinishedCount+progress.PendingCount)
			points = append(points, plotter.XY{X: progress.Ms / 1000, Y: 100 * float64(progress.FinishedCount) / float64(total)})
		}
		var label string
		if !isLabelled[revocation.Block] {
			label, isLabelled[revocation.Block] = fmt.Sprintf("block %d, %d groups", revocation.Block, revocation.GroupCount), true
		}
		if err := addLine(figure, label, revocation.Block, points); err != nil {
			return err
		}
	}
	figure.Y.Min, figure.Y.Max = 0, 100
	return nil
}

func drawTrafficLatency(figure *plot.Plot, r *report.Report) error {
	figure.Title.Text = "Latency in each second: " + r.Workload
	return drawLatency(figure, r.Timeline, r.Faults)
}

func drawProbeLatency(figure *plot.Plot, r *report.Report) error {
	figure.Title.Text = "Latency of the probe in each second: " + r.Workload
	return drawLatency(figure, r.Probe.Timeline, r.Faults)
}

func drawLatency(figure *plot.Plot, timeline []report.Latencies, faults []report.Fault) error {
	figure.X.Label.Text, figure.Y.Label.Text = "Time in the measured phase (s)", "Latency (ms)"
	figure.Y.Scale, figure.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	labels := [...]string{"acknowledgement p99", "acknowledgement p50", "delivery p99", "delivery p50"}
	var series [len(labels)]plotter.XYs
	for second, entry := range timeline {
		for index, value := range [...]float64{entry.AckMs.P99, entry.AckMs.P50, entry.DeliveryMs.P99, entry.DeliveryMs.P50} {
			if value > 0 { // Zero means that the second has no sample.
				series[index] = append(series[index], plotter.XY{X: float64(second) + 0.5, Y: value})
			}
		}
	}
	for index, points := range series {
		if err := addLine(figure, labels[index], index, points); err != nil {
			return err
		}
	}
	if isEmpty(figure) {
		return nil
	}
	figure.Y.Min = math.Pow(10, math.Floor(math.Log10(figure.Y.Min)))
	figure.Y.Max = math.Pow(10, math.Floor(math.Log10(figure.Y.Max))+1)
	return shadeFaults(figure, faults)
}

// shadeFaults marks the interval of each fault, in one colour for each kind.
func shadeFaults(figure *plot.Plot, faults []report.Fault) error {
	const opacity = 40
	bottom, top := figure.Y.Min, figure.Y.Max
	colorsByKind := map[string]color.Color{}
	for _, fault := range faults {
		start, end := fault.StartSeconds, max(fault.StartSeconds, fault.EndSeconds)
		interval, err := plotter.NewPolygon(plotter.XYs{{X: start, Y: bottom}, {X: end, Y: bottom}, {X: end, Y: top}, {X: start, Y: top}})
		if err != nil {
			return err
		}
		if colorsByKind[fault.Kind] == nil {
			red, green, blue, _ := selectColor(len(colorsByKind)).RGBA()
			colorsByKind[fault.Kind] = color.NRGBA{R: uint8(red >> 8), G: uint8(green >> 8), B: uint8(blue >> 8), A: opacity}
			figure.Legend.Add("fault: "+fault.Kind, interval)
		}
		interval.Color, interval.Width = colorsByKind[fault.Kind], 0
		figure.Add(interval)
	}
	return nil
}
