<configuration version="37">
  <folder id="desk" path="{{.Folder}}" type="sendreceive" rescanIntervalS="3600" fsWatcherEnabled="false">
    {{range $id, $_ := .Devices}}<device id="{{$id}}"></device>{{end}}
    <copiers>8</copiers>
    <hashers>8</hashers>
    <maxConcurrentWrites>64</maxConcurrentWrites>
    <pullerMaxPendingKiB>262144</pullerMaxPendingKiB>
    <scanProgressIntervalS>-1</scanProgressIntervalS>
    <caseSensitiveFS>true</caseSensitiveFS>
    <disableFsync>false</disableFsync>
  </folder>
  {{range $id, $address := .Devices}}
  <device id="{{$id}}" compression="never"><address>{{$address}}</address><numConnections>1</numConnections></device>
  {{end}}
  <gui enabled="true" tls="false"><address>{{.Socket}}</address><apikey>audience</apikey></gui>
  <options>
    <listenAddress>tcp4://:{{.Port}}</listenAddress>
    <reconnectionIntervalS>5</reconnectionIntervalS>
    <setLowPriority>false</setLowPriority>
    <progressUpdateIntervalS>-1</progressUpdateIntervalS>
    <globalAnnounceEnabled>false</globalAnnounceEnabled>
    <localAnnounceEnabled>false</localAnnounceEnabled>
    <announceLANAddresses>false</announceLANAddresses>
    <relaysEnabled>false</relaysEnabled>
    <natEnabled>false</natEnabled>
    <stunKeepaliveStartS>0</stunKeepaliveStartS>
    <urAccepted>-1</urAccepted>
    <crashReportingEnabled>false</crashReportingEnabled>
    <autoUpgradeIntervalH>0</autoUpgradeIntervalH>
    <startBrowser>false</startBrowser>
  </options>
</configuration>
