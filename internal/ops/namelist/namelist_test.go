package namelist

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"corvale.example/harrowgate/internal/proto/pki"
)

func read(t *testing.T, text, column string) (List, error) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(file, column)
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Site\tName\r\nA\tgw-1\r\nB\t007\r\nC\tZürich-3\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for form, text := range map[string]string{
		"plain":             "gw-1\n007\nZürich-3",
		"mark and CRLF":     "\ufeffgw-1\r\n007\r\nZürich-3\r\n",
		"CR":                "name\rgw-1\r007\rZürich-3\r",
		"blank rows":        "\n gw-1 \n,,\n\n007\u00a0\nZürich-3\n,,\n",
		"quoted":            "\"Name\"\n\"gw-1\"\n\"007\"\n\"Zürich-3\"\n",
		"empty columns":     ";gw-1;;\n;007;;\n;Zürich-3;;\n",
		"titles":            "Fleet, spring;;\n;;\nSite;NAME ;kW\n\"A; north\";gw-1;1,5\nB;007;2\nC;Zürich-3;\n",
		"two titles":        "Fleet of 2031\n2031-05-01\nNorth region\nname\ngw-1\n007\nZürich-3\n",
		"separator line":    "sep=;\nsite;gateway\nA;gw-1\nB;007\nC;Zürich-3\n",
		"two sheets joined": "name,site\ngw-1,A\nname,site\n007,B\nZürich-3,\"two\nlines\"\n",
		"pasted":            "```csv\ngw-1\n007\nZürich-3\n```\n",
		"numbered":          "#,name\n#1,gw-1\n#2,007\n#3,Zürich-3\n",
		"addresses":         "Gateway,IPv4 address\ngw-1,192.168.1.10\n007,192.168.1.11\nZürich-3,192.168.1.12\n",
		"years":             "name,2026\ngw-1,5\n007,6\nZürich-3,7\n",
		"types":             "name,type,role\ngw-1,gateway,gateway\n007,gateway,credential\nZürich-3,meter,gateway\n",
		"UTF-16":            utf16,
	} {
		if list, err := read(t, text, ""); err != nil || !slices.Equal(list.Names, []string{"gw-1", "007", "Zürich-3"}) {
			t.Errorf("%s: got %q, %v", form, list.Names, err)
		}
	}
}

func TestSkippedTitlesAreReported(t *testing.T) {
	if list, err := Parse("Fleet,spring\nname,site,kW\ngw-1,A,2\n", ""); err != nil || !slices.Equal(list.Titles, []string{"Fleet,spring"}) {
		t.Errorf("got %+v, %v", list, err)
	}
}

func TestChosenColumn(t *testing.T) {
	list, err := read(t, "Name,Serial no,Topics\nNorth,A1,x\nSouth,A2,y\n", "serial no")
	if err != nil || !slices.Equal(list.Names, []string{"A1", "A2"}) || !slices.Equal(list.Ignored, []string{"Name", "Topics"}) {
		t.Fatalf("got %+v, %v", list, err)
	}
	if _, err := read(t, "name\ngw-1\n", "serial"); err == nil || !strings.Contains(err.Error(), `no column is headed "serial"`) {
		t.Fatalf("got %v", err)
	}
}

func TestDoubtfulListsAreRefusedByLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                                     "no names",
		"name,kW\ngw-1,2\nTotal,2\n":           "line 3, \"Total\", looks like a row of totals",
		"gw-1\n# south 2\ngw-2\n":              "line 2, \"# south 2\", looks like a comment",
		"100234\n100235\n\nGateways\n200011\n": `line 1, "100234", looks like a name`,
		"Pump 7\nGateways\nPump 12\n":          `line 1, "Pump 7", looks like a name`,
		"north\nsouth\ngateway\neast\n":        `line 1, "north", looks like a name`,
		"Meter,Site\nm-1,North\n,\nGateway,Site\ngw-3,South\n": `line 2, "m-1", looks like a name`,
		"Gateway,Site\ngw-4,North\nName,Site\ngw-6,South\n":    `line 2, "gw-4", looks like a name`,
		"Name,Site\ngw-4,North\nSite,Gateway\nSouth,gw-6\n":    "line 3 looks like a heading",
		"Name,North fleet\nDate,today\nname,site\ngw-1,A\n":    "line 3 looks like a heading",
		"id,type\nfe9a1c,gateway\n7be02,meter\nA3,valve\n":     "line 1 may be the heading",
		"fe9a1c,gateway\n7be02,meter\nA3,valve\n":              `but also "fe9a1c"`,
		"3f9a1c,gateway\n77be02,meter\n":                       `but also "3f9a1c"`,
		"serial,type\nA1,gateway\nA2,meter\nA3,valve\n":        `line 2 has "gateway", like a heading, but also "A1"`,
		"name\ngw-1\nTotal: 2 devices\n":                       "line 3, \"Total: 2 devices\", looks like a row of totals",
		"name\ngw-1\n(2 rows)\n":                               "line 3, \"(2 rows)\", looks like a row of totals",
		"name\ngw-1\nExported on Monday by SAP\n":              "looks like a footer",
		"name\ngw-1\n#N/A\n":                                   `line 3, "#N/A", looks like a comment`,
		"name\n1E+15\n":                                        "has rounded",
		"name\n\n":                                             "no names",
		"gw-1\n\ngw-2\ngw-1\n":                                 `line 4 repeats "gw-1" from line 1`,
		"gw-1,north\ngw-2,south\n":                             "line 1 has several columns",
		"Serial\nA100\nA101\n":                                 `line 1, "Serial", looks like a heading`,
		"Fleet 2031\nA100\nA101\n":                             `line 1, "Fleet 2031", looks like a heading`,
		"name,site\ngw-1,A\n,B\n":                              "line 3 has no name",
		"name\ngw-1\ngw,2\n":                                   "line 3 has more columns",
		"name\n1.23457E+14\n":                                  "line 2: \"1.23457E+14\" is a number that a spreadsheet has rounded",
		"name\nZ\xfcrich\n":                                    "line 2: name \"Z\\xfcrich\" is not UTF-8",
		"name\ngw-1\n\"gw-2\ngw-3\n":                           "line 3",
	} {
		if list, err := read(t, text, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q, %v; want an error with %q", text, list.Names, err, want)
		}
	}
}

func TestTypesAreNotTakenForNames(t *testing.T) {
	for name, text := range map[string]string{
		"names without digits": "north,gateway\nsouth,meter\neast,valve\n",
		"only types have them": "north,gateway\nsouth,lora2\n",
		"a heading's word too": "fe9a1c,gateway,customer\n7be02,meter,own\nA3,valve,own\n",
		"that, and no digits":  "north,gateway,customer\nsouth,meter,own\neast,valve,own\n",
		"types first":          "gateway,Site A\nlora2,Site B\n",
		"types with digits":    "a1,gateway\nb22,lora2\nc3,rtu500\n",
	} {
		t.Run(name, func(t *testing.T) {
			if list, err := Parse(text, ""); err == nil || !strings.Contains(err.Error(), "--column") {
				t.Errorf("read the names %q, with the error %v", list.Names, err)
			}
		})
	}
}

func FuzzParse(f *testing.F) {
	f.Add("Fleet\nsite;name\nA;gw-1\n", "")
	f.Add("gw-1\ngw-2\n", "")
	f.Fuzz(func(t *testing.T, text, column string) {
		list, err := Parse(text, column)
		if err != nil {
			return
		}
		for i, name := range list.Names {
			if pki.CheckName(name) != nil || slices.Index(list.Names, name) != i {
				t.Fatalf("let %q through", name)
			}
		}
	})
}

func TestNamesAboveADeviceNamedLikeAHeadingAreNotDropped(t *testing.T) {
	const names = "gw-1\ngateway\ngw-2\n"
	if list, err := Parse(names, ""); err == nil {
		t.Errorf("read %q", list.Names)
	}
	if list, err := Parse("name\n"+names, ""); err != nil || len(list.Names) != 3 {
		t.Errorf("under a heading, read %q, %v", list.Names, err)
	}
}

func TestAColumnWithNoHeadingPutsItsRowInDoubt(t *testing.T) {
	for _, text := range []string{",gateway\nb,meter\n", "site,,gateway\nA,,valve\nB,b,meter\n"} {
		if list, err := Parse(text, ""); err == nil || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%q: read %q, %v", text, list.Names, err)
		}
	}
	for text, column := range map[string]string{",gateway\n,meter\n": "", ",name\nb,meter\n": "", ",gateway\nb,meter\n": "gateway"} {
		if list, err := Parse(text, column); err != nil || !slices.Equal(list.Names, []string{"meter"}) {
			t.Errorf("%q: read %q, %v", text, list.Names, err)
		}
	}
}

func TestTheHeadingOfASingleColumnIsNotTakenForAName(t *testing.T) {
	for _, text := range []string{"device\nnorth\nsouth\n", "Devices\ngw-1\nnorth\n", ",device_id\n,north\n", "Site name\nOld mill\n", "hostname\n"} {
		if list, err := Parse(text, ""); err == nil || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%q: read %q, %v", text, list.Names, err)
		}
	}
	for _, text := range []string{"name\ndevice\nnorth\n", "north\ndevice\n", "device-1\ndevice-2\n", "site-a\nsite-b\n"} {
		if list, err := Parse(text, ""); err != nil || len(list.Names) != 2 {
			t.Errorf("%q: read %q, %v", text, list.Names, err)
		}
	}
}

func TestOtherHeadingsAndRulesAreNotTakenForNames(t *testing.T) {
	refused := map[string]string{
		"Fleet\ndevice\ngw-1\ngw-2\n":                "line 2",
		"Fleet 2031\n2031-05-01\ndevice\nPump 1\n":   "line 3",
		"sep=;\ndevice\nnorth\n":                     "line 2",
		"| name |\n|---|\n| gw-1 |\n":                "line 2",
		"| name | site |\n|:-:|--:|\n| gw-1 | A |\n": "line 2",
		"north\n---\nsouth\n":                        "line 2",
	}
	for _, heading := range []string{"sites", "DeviceName", "deviceId", "Device #", "Device Name:"} {
		refused[heading+"\nnorth\nOld mill\n"] = "line 1"
	}
	for text, want := range refused {
		if list, err := Parse(text, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: read %q, %v", text, list.Names, err)
		}
	}
	for _, text := range []string{
		"sep=;\nnorth\nsouth\neast\n", "sep=a\nsouth\neast\n", "gw-1\nhost\ngw-2\n", "name\nsites\nDeviceName\na---b\n",
		"SiteGateway\nnorth\nsouth\n", "Device #1\nDevice #2\nDevice #3\n",
	} {
		if list, err := Parse(text, ""); err != nil || len(list.Names) != 3 {
			t.Errorf("%q: read %q, %v", text, list.Names, err)
		}
	}
}

func TestNoColumnIsGuessedAndNoRowIsSwallowed(t *testing.T) {
	for text, want := range map[string]string{
		"gateway,name\nvalve-1,North Dairy\n":                    `line 1 has the headings "gateway" and "name"`,
		"name;Name\nvalve-1;North Dairy\n":                       "line 1 has the headings",
		"name,street\ngw-1,High St\ngw-2,\"\nOld mill,\"\n":      "line 3 has a quotation mark",
		"street;name\nHigh St;gw-1\n\";gw-2\n\";gw-3\n":          "line 3 has a quotation mark",
		"name,street,kW\ngw-1,A,1\ngw-2, \",2\ngw-3, \",3\n":     "line 3 has a quotation mark",
		"name,note\ngw-1,\"Old mill\nnorth,\ngw-3,pipe of 5\"\n": "line 2 has a quotation mark",
		"boilerhouse\nname\nvalve-1\nvalve-2\n":                  `line 1, "boilerhouse", looks like a name`,
	} {
		if list, err := Parse(text, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: read %q, %v", text, list.Names, err)
		}
	}
	list, err := Parse("gateway,name,address\nvalve-1,North Dairy,\"1 High St,\nOld Town, Kent\"\n", "gateway")
	if err != nil || !slices.Equal(list.Names, []string{"valve-1"}) {
		t.Errorf("read %q, %v", list.Names, err)
	}
}
