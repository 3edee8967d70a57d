# The dashboard's charts and held-out loss misled

- **Found by** an independent tester (a model).
- **Symptom.** The held-out loss had no step. Empty charts had negative axes. Charts collapsed at a resize without new data, a
  swipe zoomed them, and the legend hid peaks.
- **Cause.** Plotly's defaults, and a height that only the next update restored.
- **Fix.** The step is shown. An empty chart has a text and no axes. The style sheet sets the height, touch screens have fixed
  axes, and the legend is above the plot.
- **Cost.** No zoom on a touch screen.
- **Test.** `tests/monitoring/test_dashboard.py`. The swipe and the legend have no test.
