<?xml version="1.0" encoding="UTF-8"?>
<office:document xmlns:office="urn:oasis:names:tc:opendocument:xmlns:office:1.0" xmlns:text="urn:oasis:names:tc:opendocument:xmlns:text:1.0"
  xmlns:table="urn:oasis:names:tc:opendocument:xmlns:table:1.0" xmlns:draw="urn:oasis:names:tc:opendocument:xmlns:drawing:1.0"
  xmlns:svg="urn:oasis:names:tc:opendocument:xmlns:svg-compatible:1.0" xmlns:meta="urn:oasis:names:tc:opendocument:xmlns:meta:1.0"
  xmlns:presentation="urn:oasis:names:tc:opendocument:xmlns:presentation:1.0" xmlns:dc="http://purl.org/dc/elements/1.1/"
  office:version="1.3" office:mimetype="application/vnd.oasis.opendocument.{{.Type}}">
  <office:meta>
    <meta:initial-creator>{{.Secret}} author</meta:initial-creator>
    <dc:creator>{{.Secret}} editor</dc:creator>
    <dc:title>{{.Secret}} title</dc:title>
    <meta:user-defined meta:name="Desk">{{.Secret}} desk</meta:user-defined>
  </office:meta>
  <office:body>
    {{- if eq .Type "text"}}
    <office:text>
      {{- if .Tracked}}
      <text:tracked-changes>
        <text:changed-region text:id="gone"><text:deletion>{{template "change" .}}<text:p>{{.Secret}} told us. </text:p></text:deletion></text:changed-region>
        <text:changed-region text:id="new"><text:insertion>{{template "change" .}}</text:insertion></text:changed-region>
      </text:tracked-changes>
      <text:p>The bids were <text:change text:change-id="gone"/><text:change-start text:change-id="new"/>rigged<text:change-end text:change-id="new"/>.</text:p>
      {{- else}}
      <text:p>The bids were rigged.</text:p>
      {{- end}}
      <text:p>{{template "comment" .}}Tides &amp; tables {{template "photo" .}}</text:p>
    </office:text>
    {{- else if eq .Type "spreadsheet"}}
    <office:spreadsheet><table:table table:name="Bids"><table:table-row>
      <table:table-cell office:value-type="float" office:value="42">{{template "comment" .}}</table:table-cell>
      <table:table-cell>{{template "photo" .}}</table:table-cell>
    </table:table-row></table:table></office:spreadsheet>
    {{- else}}
    <office:presentation><draw:page draw:name="Bids">
      {{template "photo" .}}
      <presentation:notes><draw:frame presentation:class="notes" svg:width="9cm" svg:height="3cm"><draw:text-box><text:p>{{.Secret}} notes</text:p></draw:text-box></draw:frame></presentation:notes>
    </draw:page></office:presentation>
    {{- end}}
  </office:body>
</office:document>
{{define "change"}}<office:change-info><dc:creator>{{.Secret}} reviser</dc:creator><dc:date>2020-01-02T03:04:05</dc:date></office:change-info>{{end}}
{{define "comment"}}<office:annotation><dc:creator>{{.Secret}} reader</dc:creator><text:p>Ask {{.Secret}}</text:p></office:annotation>{{end}}
{{define "photo"}}<draw:frame text:anchor-type="as-char" svg:width="4cm" svg:height="3cm"><draw:image><office:binary-data>{{.Photo}}</office:binary-data></draw:image></draw:frame>{{end}}
